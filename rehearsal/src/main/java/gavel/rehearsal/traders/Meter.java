package gavel.rehearsal.traders;

import com.sun.management.UnixOperatingSystemMXBean;
import gavel.rehearsal.files.Spellings;
import gavel.rehearsal.load.DayClock;
import gavel.rehearsal.record.Effort;
import gavel.rehearsal.record.Effort.Traffic;
import gavel.rehearsal.workload.TraderKind;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Measures the traders' traffic, and what they take of the load host. */
final class Meter {
    private record Reading(long cpuNs, Map<TraderKind, Traffic> traffic) {}

    private static final long SAMPLE_MS = 1_000;
    private static final long PEAK_MS = 10_000;

    /** A process counts nothing for us. */
    private static final List<TraderKind> COUNTED = List.of(TraderKind.PROGRAM, TraderKind.DESK, TraderKind.COMMAND);

    private final UnixOperatingSystemMXBean system =
            (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private final Floor floor;
    private final List<Reading> readings = new ArrayList<>();
    private double busiestCores;
    private long openFilesAtClose;

    Meter(Floor floor) {
        this.floor = floor;
    }

    /** Returns at the close. */
    void follow(DayClock clock, long opensMs) throws InterruptedException {
        clock.sleepUntilMs(opensMs);
        read();
        for (long atMs = clock.nowMs(); atMs < 0; atMs = clock.nowMs()) {
            long cpuNs = system.getProcessCpuTime();
            clock.sleepUntilMs(Math.floorDiv(atMs + 3 * SAMPLE_MS / 2, SAMPLE_MS) * SAMPLE_MS);
            if (atMs >= -PEAK_MS) {
                busiestCores =
                        Math.max(busiestCores, (system.getProcessCpuTime() - cpuNs) / 1e6 / (clock.nowMs() - atMs));
            }
        }
        read();
        openFilesAtClose = system.getOpenFileDescriptorCount();
    }

    /** Call it once the accounts have their awards. */
    Effort finish(int accounts, int rows) {
        read();
        return new Effort(
                COUNTED.stream()
                        .collect(Collectors.toMap(
                                Spellings::of,
                                kind -> Effort.Phases.ofTotals(readings.stream()
                                        .map(reading -> reading.traffic().get(kind))
                                        .toList()))),
                new Effort.Host(
                        accounts,
                        (readings.get(1).cpuNs() - readings.get(0).cpuNs()) / 1000 / Math.max(1, rows),
                        Math.round(busiestCores * 100) / 100.0,
                        Runtime.getRuntime().availableProcessors(),
                        (readings.get(2).cpuNs() - readings.get(1).cpuNs()) / 1_000_000,
                        openFilesAtClose));
    }

    private void read() {
        readings.add(new Reading(
                system.getProcessCpuTime(), COUNTED.stream().collect(Collectors.toMap(kind -> kind, floor::traffic))));
    }
}
