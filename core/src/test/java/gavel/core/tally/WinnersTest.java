package gavel.core.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.TestCluster;
import gavel.protocol.Money;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Rank;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Vote;
import gavel.protocol.tally.LotResult;
import gavel.protocol.tally.Offer;
import gavel.protocol.tally.ProvedWins;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.Win;
import gavel.protocol.tally.Winners;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WinnersTest {
    private static final Digest AUCTION = new Digest(1, 2, 3, 4);
    private static final List<String> NAMES = List.of("abe", "bea", "bee", "cy", "dan", "zoe");

    private final TestCluster keys = TestCluster.of(4, 3, 1);
    private final Winners winners = new Winners(
            new Result(
                    AUCTION,
                    List.of(Digest.ZERO),
                    Stream.of("dan", "bea", "dan").map(WinnersTest::wonBy).toList()),
            _ -> true,
            List.of());

    @Test
    void everyAccountGetsAProofOfAllThatItHasWon() {
        assertThat(NAMES).allMatch(name -> holds(proof(name, 3), name));
        assertThat(NAMES)
                .map(name -> proof(name, 3).wins().stream().map(Win::lot).toList())
                .containsExactly(List.of(), List.of(1), List.of(), List.of(), List.of(0, 2), List.of());
    }

    @Test
    void noLeafHidesAWin() {
        for (String other : NAMES) {
            ProvedWins proof = proof(other, 3);
            ProvedWins emptied = new ProvedWins(List.of(), proof.leaf(), proof.path(), proof.certificate());
            assertThat(List.of("bea", "dan")).noneMatch(winner -> holds(emptied, winner));
        }
        ProvedWins own = proof("dan", 3);
        assertThat(holds(new ProvedWins(own.wins().subList(0, 1), own.leaf(), own.path(), own.certificate()), "dan"))
                .isFalse();
    }

    @Test
    void anothersWinsOrTooFewVotesOrAnotherAuctionProveNothing() {
        assertThat(holds(proof("bea", 3), "bee")).isFalse();
        assertThat(holds(proof("bea", 2), "bea")).isFalse();
        assertThat(proof("bea", 3).verify(keys.cluster(), Digest.ZERO, "bea")).isFalse();
    }

    private boolean holds(ProvedWins proof, String account) {
        return proof.verify(keys.cluster(), AUCTION, account);
    }

    private ProvedWins proof(String account, int voters) {
        return winners.prove(
                account,
                Certificate.of(IntStream.rangeClosed(1, voters)
                        .mapToObj(voter -> Vote.cast(
                                keys.cluster(), 0, winners.statement(), voter, 1, Boots.none(4), keys.identity(voter)))
                        .toList()));
    }

    private static LotResult wonBy(String account) {
        Offer offer = new Offer(Digest.ZERO, account, new Money(5), new Rank(0, 0, new LaneId(1, 1), 1, 0));
        return new LotResult("lot", Optional.of(Money.ZERO), 1, Optional.of(offer));
    }
}
