package gavel.core.opening;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Peer;
import gavel.core.message.OpeningMessage;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.message.OpeningMessage.Confirm;
import gavel.core.message.OpeningMessage.Propose;
import gavel.core.message.OpeningMessage.Shared;
import gavel.core.opening.Openings.Sent;
import gavel.protocol.ledger.Command;
import gavel.protocol.opening.ChunkId;
import gavel.protocol.opening.Form;
import gavel.protocol.opening.Places;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Six liars of 21 who act together, and send nothing that could show them to be liars. All times are virtual. */
class StallingTest {
    private static final Day DAY = new Day(14, 21, 20);
    private static final List<Integer> LIARS = List.of(1, 2, 3, 4, 5, 6);
    private static final int[] HONEST = IntStream.rangeClosed(7, 21).toArray();

    private final Openings all = new Openings(DAY, 1);

    @Test
    void liarsCannotKeepAnOpenerCombiningByConfirmingInEachOthersPlace() {
        Map<Digest, Integer> withholders = withholdInTurn();
        all.close();
        all.assertOpensWithin(ofSeconds(5), HONEST);
        assertThat(withholders).isNotEmpty();
    }

    @Test
    void theyLeaveTheResultInTimeWhileAJobTakesUpTo300Ms() {
        withholdInTurn();
        closeStarved(60);
        all.assertOpensWithin(ofSeconds(30), HONEST);
    }

    @Test
    void withoutThemItIsInTimeWhileAJobTakesUpToASecond() {
        closeStarved(200);
        all.assertOpensWithin(ofSeconds(30), HONEST);
    }

    @Test
    @ExpectedToFail(
            value =
                    "each liar costs a chunk one turn and one round, and those are as slow as the honest machines' jobs",
            withExceptions = AssertionError.class)
    void theyLeaveTheResultInTimeWhileAJobTakesUpToASecond() {
        withholdInTurn();
        closeStarved(200);
        all.assertOpensWithin(ofSeconds(30), HONEST);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 1_500, 4_900})
    void liarsWhoTakeTurnsToLookBusyWithAChunkPutItOffOnlyOnce(int turnMs) {
        stallInABacklog();
        all.close();
        ChunkId chunk = ChunkId.first(Optional.of(Day.FLAWED));
        inTurn(turnMs, liar -> feignToOpen(liar, chunk));
        all.assertOpensWithin(ofSeconds(5), HONEST);
    }

    @Test
    void aLongBacklogThatHasPassedGivesThemNoLonger() {
        stallInABacklog();
        all.runToClose();
        all.living().forEach(member -> {
            Duration usual = member.feignedBacklog;
            member.feignedBacklog = ofSeconds(6);
            all.agenda.after(ofSeconds(1), () -> member.feignedBacklog = usual);
        });
        all.logCut();
        ChunkId chunk = ChunkId.first(Optional.of(Day.FLAWED));
        LIARS.forEach(liar -> all.agenda.after(ofMillis(11_900).multipliedBy(liar), () -> feignToOpen(liar, chunk)));
        all.assertOpensWithin(ofSeconds(16), HONEST);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 1_500, 4_900})
    void liarsWhoLogTheirBlindsLateRestartNoWait(int turnMs) {
        Map<Integer, Command> blinds = new HashMap<>();
        all.tamperLog = (from, command) -> {
            if (LIARS.contains(from) && command instanceof Command.Publish) {
                blinds.put(from, command);
                return null;
            }
            return command;
        };
        stallInABacklog();
        all.close();
        assertThat(blinds).containsOnlyKeys(LIARS);
        inTurn(turnMs, liar -> all.log(blinds.get(liar)));
        all.assertOpensWithin(ofSeconds(5), HONEST);
    }

    /** They share, and one of them withholds its confirmation of each claim. The result says which. */
    private Map<Digest, Integer> withholdInTurn() {
        Map<Digest, Integer> withholders = new HashMap<>();
        all.tamper = sent -> switch (sent.message()) {
            case Shared _ -> sent;
            case Confirm confirm -> withholders.getOrDefault(confirm.claim(), 0) == sent.from() ? null : sent;
            case OpeningMessage _ when LIARS.contains(sent.from()) -> null;
            case Ask _ when LIARS.contains(sent.to()) -> passToOtherLiars(sent);
            case Propose propose
            when LIARS.contains(sent.to())
                    && withholders.putIfAbsent(propose.claim().digest(), sent.to()) == null -> passToOtherLiars(sent);
            default -> sent;
        };
        return withholders;
    }

    /** A job takes up to 5 ms before that. */
    private void closeStarved(int times) {
        all.close();
        IntStream.of(HONEST).forEach(honest -> all.member(honest).host.starve(times));
    }

    /** With two honest validators that are a little behind, every quorum seems to have a backlog. */
    private void stallInABacklog() {
        List<Integer> behind = new ArrayList<>(LIARS);
        behind.addAll(List.of(20, 21));
        behind.forEach(validator -> all.member(validator).feignedBacklog = ofMillis(200));
        all.tamper = sent -> LIARS.contains(sent.from()) ? null : sent;
    }

    private void feignToOpen(int liar, ChunkId chunk) {
        IntStream.of(HONEST).forEach(to -> deliver(liar, to, new Ask(DAY.id, chunk, Places.NONE, Form.BLINDED)));
    }

    private void inTurn(int turnMs, Consumer<Integer> act) {
        LIARS.forEach(liar -> all.agenda.after(ofMillis(turnMs).multipliedBy(liar), () -> act.accept(liar)));
    }

    /** The other liars answer as if they had been asked. */
    private Sent passToOtherLiars(Sent sent) {
        LIARS.stream().filter(liar -> liar != sent.to()).forEach(liar -> deliver(sent.from(), liar, sent.message()));
        return sent;
    }

    private void deliver(int from, int to, OpeningMessage message) {
        Openings.Member receiver = all.member(to);
        receiver.host.after(Duration.ZERO, () -> receiver.opening.onMessage(new Peer(from, 0), message));
    }
}
