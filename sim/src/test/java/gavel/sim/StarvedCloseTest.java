package gavel.sim;

import static gavel.sim.world.Agenda.MS;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.message.Message;
import gavel.protocol.Edition;
import gavel.sim.cast.Capacity;
import gavel.sim.cast.Size;
import gavel.sim.world.Scale;
import gavel.sim.world.Weather;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Validators whose cores are starved from the close on must not bury each other in repeats. */
class StarvedCloseTest {
    private static final int VALIDATORS = 21;

    /** Heartbeats are left out, since they go by the time alone. */
    @Test
    void coresAThousandTimesSlowerSendAtMostFourTimesTheMessages() {
        assertThat(messagesUntilTheSettlement(2_000)).isLessThan(4 * messagesUntilTheSettlement(2));
    }

    @Test
    @ExpectedToFail(
            value = "heartbeats then take much of each core, and the log still changes its leader again and again",
            withExceptions = AssertionError.class)
    void soDoCoresTwiceAsSlowAgain() {
        assertThat(messagesUntilTheSettlement(4_000)).isLessThan(4 * messagesUntilTheSettlement(2));
    }

    private static int messagesUntilTheSettlement(long eventMicros) {
        Stage stage = new Stage(
                1,
                new Size(VALIDATORS, 14, 1),
                new Plot(new TreeMap<>(), new TreeSet<>(), List.of()),
                new Scale(Map.of()),
                new Capacity(1, false),
                Edition.NEWEST);
        stage.listPlain(10_000);
        for (int validator = 1; validator <= VALIDATORS; validator++) {
            stage.bid(validator);
        }
        stage.run((int) ((stage.sale().closesAtNs() - stage.agenda.nowNs()) / MS));
        long eventNs = eventMicros * 1_000;
        stage.network.change(new Weather(0, 0, 0, 5 * MS, 10 * MS, MS + 30 * eventNs, eventNs));
        Map<String, Integer> sent = new TreeMap<>();
        stage.network.tap((_, to, message, _) -> {
            if (!(message instanceof Message.Heartbeat)) {
                sent.merge(message.getClass().getSimpleName(), to.size(), Integer::sum);
            }
        });
        stage.runUntil(200_000, stage::isSettled);
        assertThat(stage.isSettled()).isTrue();
        System.out.printf(
                "events of %d µs: settled after %d ms and %s%n",
                eventMicros, (stage.agenda.nowNs() - stage.sale().closesAtNs()) / MS, sent);
        return sent.values().stream().mapToInt(Integer::intValue).sum();
    }
}
