package gavel.rehearsal.cluster;

import gavel.rehearsal.cluster.RehearsedValidator.Mode;
import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.files.Spellings;
import gavel.rehearsal.record.Usage;
import gavel.rehearsal.workload.Fault;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One validator process through all of its lives, and what it has used. */
final class SupervisedProcess {
    private static final long SLOW_PERIOD_MS = 100;
    /** A stopped process can still be finishing a system call. */
    private static final long SETTLE_MS = 20;

    private final ProcessFolder folder;
    private final Path roster;
    private final List<String> jvmFlags;
    private @Nullable Process process;
    private Handicap handicap = Handicap.NONE;
    private boolean paused;
    private boolean fenced;
    private boolean stopped;
    private long runPercent = 100;
    private boolean retired;
    private long endedLivesCpuMs;
    private long thisLifeCpuMs;
    private long peakMemoryMb;
    private int crashes;

    SupervisedProcess(ProcessFolder folder, Path roster, List<String> jvmFlags) {
        this.folder = folder;
        this.roster = roster;
        this.jvmFlags = jvmFlags;
    }

    ProcessFolder folder() {
        return folder;
    }

    synchronized void start(Mode mode) throws IOException {
        if (retired || fenced || (process != null && process.isAlive())) {
            return;
        }
        kill();
        String validator = String.valueOf(folder.peer().validator());
        process = folder.spawn(
                jvmFlags,
                List.of(
                        RehearsedValidator.class.getName(),
                        mode.name(),
                        validator,
                        folder.config().toString(),
                        roster.toString()));
        tell(handicap);
    }

    synchronized long pid() {
        return Objects.requireNonNull(process, "it is not running").pid();
    }

    /** The exit code of a process that has ended without being killed. */
    synchronized OptionalInt exitCode() {
        return process == null || process.isAlive() ? OptionalInt.empty() : OptionalInt.of(process.exitValue());
    }

    synchronized void apply(Fault fault) throws IOException, InterruptedException {
        switch (fault.action()) {
            case KILL -> kill();
            case FENCE -> {
                // A kill would reset its connections, which a machine without power does not.
                fenced = true;
                setStopped(true);
            }
            case START -> start(Mode.RUN);
            case WIPE -> {
                requireKilled(fault);
                Folders.delete(folder.data());
                Files.createDirectories(folder.data());
            }
            case SNAPSHOT -> {
                setStopped(true);
                Thread.sleep(SETTLE_MS);
                Folders.copy(folder.data(), folder.snapshot());
                setStopped(paused);
            }
            case ROLLBACK -> {
                requireKilled(fault);
                Folders.copy(folder.snapshot(), folder.data());
            }
            case PAUSE, RESUME -> {
                paused = process != null && fault.action() == Fault.Action.PAUSE;
                setStopped(paused);
            }
            case SLOW -> runPercent = fault.number();
            case SLOW_DISK,
                    LOSE,
                    ISOLATE,
                    MUTE,
                    DEAFEN,
                    HANG,
                    HEAL,
                    SILENCE,
                    UNSILENCE,
                    FORGET,
                    SKEW,
                    LIE,
                    IDLE,
                    DRIP,
                    REDIAL,
                    READ_SHARES -> {}
        }
    }

    synchronized void tell(Handicap next) {
        handicap = next;
        if (process != null) {
            try {
                process.getOutputStream()
                        .write((JsonFiles.MAPPER.writeValueAsString(next) + "\n").getBytes(StandardCharsets.UTF_8));
                process.getOutputStream().flush();
            } catch (IOException e) {
                // It has died by itself, which usage() reports, and its next life is told at its start.
            }
        }
    }

    /** Stops or wakes the process, and says whether it is slow. Each validator has its own phase. */
    synchronized boolean throttle(long nowMs) {
        long phaseMs = Math.floorMod(nowMs + 37L * folder.peer().validator(), SLOW_PERIOD_MS);
        setStopped(paused || phaseMs * 100 >= runPercent * SLOW_PERIOD_MS);
        return runPercent < 100;
    }

    synchronized long cpuMs() {
        if (process != null && process.isAlive()) {
            process.info().totalCpuDuration().ifPresent(cpu -> thisLifeCpuMs = Math.max(thisLifeCpuMs, cpu.toMillis()));
        }
        return endedLivesCpuMs + thisLifeCpuMs;
    }

    synchronized Usage usage(NavigableMap<Long, Long> cpuMsByTime) {
        readPeakMemory();
        int allCrashes = crashes + uncountedCrashes();
        return new Usage(folder.peer().validator(), folder.peer().shard(), cpuMsByTime, peakMemoryMb, allCrashes);
    }

    /** Kills the process for good. It does not wait for it to be gone. */
    synchronized CompletableFuture<?> retire() {
        crashes += uncountedCrashes();
        retired = true;
        return process == null
                ? CompletableFuture.completedFuture(null)
                : process.destroyForcibly().onExit();
    }

    /** A host that is being stopped can still write a report, and must not blame its processes for its own kills. */
    private int uncountedCrashes() {
        return !retired && exitCode().isPresent() ? 1 : 0;
    }

    private void kill() {
        if (process != null) {
            endedLivesCpuMs = cpuMs();
            thisLifeCpuMs = 0;
            readPeakMemory();
            crashes += uncountedCrashes();
            process.destroyForcibly().onExit().join();
            process = null;
        }
        paused = false;
        stopped = false;
    }

    private void setStopped(boolean stop) {
        if (process != null && stop != stopped && (stop || !fenced)) {
            Signals.setStopped(process, stop);
            stopped = stop;
        }
    }

    private void requireKilled(Fault fault) {
        if (process != null) {
            throw new IllegalArgumentException("the " + Spellings.of(fault.action()) + " at " + fault.atMs()
                    + " ms needs validator " + folder.peer().validator() + " to be killed first");
        }
    }

    private void readPeakMemory() {
        if (process == null) {
            return;
        }
        try {
            for (String line : Files.readAllLines(Path.of("/proc", String.valueOf(process.pid()), "status"))) {
                if (line.startsWith("VmHWM:")) {
                    peakMemoryMb = Math.max(peakMemoryMb, Long.parseLong(line.replaceAll("\\D", "")) / 1024);
                }
            }
        } catch (IOException e) {
            // The process has ended, or this is not Linux: the last reading stands.
        }
    }
}
