package gavel.oracle.paper;

import gavel.crypto.sign.SigningKey;
import gavel.oracle.history.Answer;
import gavel.oracle.history.Fault;
import gavel.oracle.history.Shown;
import gavel.oracle.history.Step;
import gavel.oracle.play.Door;
import gavel.oracle.play.Ground;
import gavel.oracle.time.Simulation;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Instruction;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Two simulated machines and a {@link PaperCluster}. */
final class PaperGround implements Ground {
    /** Between two steps. It is far more than honest clocks differ, and less than a slow answer takes. */
    private static final Duration PAUSE = Duration.ofSeconds(1);

    private static final Duration SLEWING = Duration.ofMinutes(10);

    private final Simulation simulation = new Simulation();
    private final Simulation.Program validators = simulation.new Program(simulation.new Clocks());
    private final Traffic traffic = new Traffic(simulation);
    private final PaperCluster cluster = call(() -> new PaperCluster(simulation::nowNs));
    private final Computer main = new Computer();
    private final Computer other = new Computer();

    private final class Computer {
        final Simulation.Clocks clocks = simulation.new Clocks();
        final Uplink uplink = new Uplink(cluster, validators, traffic);
        Simulation.Program resident = simulation.new Program(clocks);
    }

    @Override
    public Cluster cluster() {
        return cluster.cluster;
    }

    @Override
    public long nowNs() {
        return simulation.nowNs();
    }

    @Override
    public <T> T call(Supplier<T> work) {
        return simulation.await(CompletableFuture.supplyAsync(work, validators));
    }

    @Override
    public void order(Instruction instruction, SigningKey tradersKey) {
        cluster.order(instruction);
    }

    @Override
    public AuctionInfo auction() {
        return cluster.auction();
    }

    @Override
    public Supplier<Ending> start(Step.Command command, Supplier<Answer> work) {
        Computer computer = computer(command.machine());
        simulation.pass(PAUSE);
        computer.uplink.suffer(command.fault());
        boolean staysUp = command.via().staysUp();
        Simulation.Program program = staysUp ? computer.resident : simulation.new Program(computer.clocks);
        long sentBefore = traffic.entriesFrom(program, staysUp);
        CompletableFuture<Answer> answer = CompletableFuture.supplyAsync(
                () -> {
                    ClientStandIns.UPLINK.set(computer.uplink);
                    return work.get();
                },
                program);
        if (!staysUp) {
            var _ = answer.thenRun(program::stop);
        }
        // An order comes with no pause, and is to find those entries on their way.
        simulation.pass(command.fault() == Fault.STALLED_ENTRIES ? PAUSE : Duration.ZERO);
        if (command.fault() == Fault.DROWSY) {
            simulation.await(CompletableFuture.anyOf(answer, computer.uplink.firstRead));
        }
        Runnable wake = command.fault().sleeps() && !answer.isDone() ? sleep(computer, program) : () -> {};
        return () -> {
            if (command.fault().overlapsNext()) {
                simulation.pass(PAUSE);
                wake.run();
                computer.uplink.suffer(Fault.NONE);
            }
            return new Ending(simulation.await(answer), traffic.entriesFrom(program, staysUp) > sentBefore);
        };
    }

    @Override
    public void onDamage(Step.Machine machine, Runnable damage) {
        computer(machine).uplink.damage = damage;
    }

    @Override
    public void endPrograms(Step.Machine machine, List<Door> doors) {
        Computer computer = computer(machine);
        computer.resident.stop();
        computer.resident = simulation.new Program(computer.clocks);
    }

    @Override
    public void undergo(Step.Event event) {
        switch (event) {
            case ARRIVE -> List.of(main, other).forEach(computer -> computer.uplink.deliverHeld());
            case RESTART -> main.clocks.restart();
            case SET_CLOCK -> main.clocks.move(Duration.ofHours(1), Duration.ZERO);
            case SLEW -> {
                simulation.pass(SLEWING);
                main.clocks.slew(SLEWING.dividedBy(12));
            }
            case NEXT_DAY -> simulation.pass(Duration.ofDays(1));
            case CLOSE -> simulation.await(CompletableFuture.runAsync(cluster::settle, validators));
            default -> {}
        }
        simulation.pass(PAUSE);
    }

    @Override
    public Optional<List<Shown>> standing() {
        return Optional.of(call(cluster::standing));
    }

    @Override
    public List<String> traffic() {
        return traffic.drain();
    }

    private Computer computer(Step.Machine machine) {
        return machine == Step.Machine.MAIN ? main : other;
    }

    /** Returns what wakes the machine. */
    private Runnable sleep(Computer computer, Simulation.Program command) {
        long sinceNs = simulation.nowNs();
        List<Simulation.Program> programs = List.of(command, computer.resident);
        programs.forEach(Simulation.Program::stop);
        return () -> {
            computer.clocks.move(Duration.ZERO, Duration.ofNanos(sinceNs - simulation.nowNs()));
            programs.forEach(Simulation.Program::resume);
        };
    }
}
