package gavel.protocol.bid;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import gavel.protocol.Money;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Receipt;
import gavel.protocol.opening.LotShares;
import gavel.wire.Digest;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The rules for links, from the client that makes them to the amounts that a cut opens to. */
class LinksTest {
    private static final long NONE = Amounts.UNOPENABLE;
    private static final LaneId A = new LaneId(1, 1);
    private static final LaneId B = new LaneId(2, 1);
    private static final LaneId C = new LaneId(3, 5);

    private final PaperCut cut = new PaperCut();
    private final Linker linker = new Linker(_ -> true);
    private final Sealer.Bidder anna = cut.bidder();
    private final Sealer.Bidder bert = cut.bidder();

    @Test
    void aChainAcrossLanesHasOneHead() {
        send(B, bid(anna, 10));
        send(A, bid(anna, 20));
        send(C, bid(anna, 30));
        send(A, bid(anna, 40));
        assertThat(cut.headCount()).isEqualTo(1);
        assertThat(cut.cents()).containsExactly(20, 40, 10, 30);
        assertThat(cut.open().megawatts(A)).containsExactly(2, 4);
    }

    @Test
    void aBidWithNoReceiptIsNeverLinkedTo() {
        linker.link(bid(anna, 10));
        assertThat(send(A, bid(anna, 20)).hasLink(0)).isFalse();
    }

    @Test
    void aReceiptMustBeValidAndTheBidsOwn() {
        Prepared bid = bid(anna, 10);
        Receipt receipt = cut.add(A, Prepared.signed(List.of(bid)));
        assertThatIllegalArgumentException().isThrownBy(() -> linker.acknowledged(bid(anna, 20), receipt));
        assertThatIllegalArgumentException().isThrownBy(() -> new Linker(_ -> false).acknowledged(bid, receipt));
    }

    @Test
    void noLinkComesFromAnotherAuctionShardOrKey() {
        send(A, bid(anna, 10));
        Sealer sooner = new Sealer(cut.sealer.cluster(), Digest.ZERO);
        for (Prepared stranger : List.of(
                sooner.prepare(List.of(value(anna, 20)), false, cut.random).getFirst(),
                bid(new Sealer.Bidder(anna.key(), 1), 20),
                bid(bert, 20))) {
            linker.link(stranger);
            assertThat(Prepared.signed(List.of(stranger)).hasLink(0)).isFalse();
        }
        assertThat(send(A, bid(anna, 20)).hasLink(0)).isTrue();
    }

    @Test
    void aBidThatTheKeyCanReadDoesNotLeadToAWriteOnlyOne() {
        send(A, cut.sealer.prepare(List.of(value(anna, 10)), true, cut.random).getFirst());
        assertThat(send(A, bid(anna, 20)).hasLink(0)).isFalse();
    }

    @Test
    void aWithdrawalNeitherCarriesNorGetsALink() {
        send(A, bid(anna, 10));
        assertThat(send(
                                A,
                                cut.sealer
                                        .prepare(List.of(withdrawal()), false, cut.random)
                                        .getFirst())
                        .hasLink(0))
                .isFalse();
        assertThat(send(A, bid(anna, 20)).link(0).position()).isEqualTo(Link.position(A, 0));
    }

    @Test
    void aSlotIsSignedOnce() {
        Prepared first = bid(anna, 10);
        Entries bytes = send(A, first);
        send(A, bid(anna, 20));
        assertThat(send(B, first)).isEqualTo(bytes);
    }

    @Test
    void oneKeyMasksItsLinksToTwoPositionsDifferently() {
        BidKey key = new BidKey(1, 2);
        BidKey zeros = new BidKey(0, 0);
        assertThat(key.linkTo(Link.position(A, 0), zeros).high())
                .isNotEqualTo(key.linkTo(Link.position(A, 1), zeros).high());
    }

    @Test
    void everyOneOfTheSixteenZerosCounts() {
        for (int at = 16; at < Content.SIZE; at++) {
            byte[] plaintext = new Content(10, 1).encode();
            plaintext[at] = 1;
            assertThat(Content.decode(plaintext)).isEqualTo(Content.NONE);
        }
    }

    @Test
    void everyCopyOfABidOpens() {
        Entries first = send(B, bid(anna, 10));
        Entries second = send(B, bid(anna, 20));
        List.of(A, C).forEach(lane -> cut.add(lane, Entries.concat(List.of(second, first))));
        assertThat(cut.cents()).containsExactly(20, 10, 10, 20, 20, 10);
    }

    @Test
    void nobodyElseCanVoidABidWithALink() {
        send(B, bid(anna, 10));
        cut.add(A, falselyLinked(bert, 20, B, 0));
        byte[] forged = falselyLinked(anna, 30, B, 0).bytes();
        forged[Entries.LINK_AT + Link.SIZE - 1]++;
        cut.add(A, new Entries(forged));
        assertThat(cut.cents()).containsExactly(20, NONE, 10);
    }

    @Test
    void aFalseLinkAtTheLowestPositionVoidsItsTargetAndAllBehindIt() {
        List.of(10, 20, 30).forEach(cents -> send(B, bid(anna, cents)));
        cut.add(C, falselyLinked(anna, 40, B, 1));
        assertThat(cut.cents()).containsExactly(10, 20, 30, 40);
        cut.add(A, falselyLinked(anna, 50, B, 1));
        assertThat(cut.cents()).containsExactly(50, NONE, NONE, 30, 40);
    }

    @Test
    void aRingHasNoHeadAndALinkToNowhereDoesNoHarm() {
        cut.add(A, falselyLinked(anna, 10, A, 1));
        cut.add(A, falselyLinked(anna, 20, A, 0));
        cut.add(A, falselyLinked(anna, 30, A, 2));
        cut.add(A, falselyLinked(anna, 40, A, Integer.MAX_VALUE));
        cut.add(A, falselyLinked(anna, 50, C, 0));
        assertThat(cut.cents()).containsExactly(NONE, NONE, NONE, 40, 50);
    }

    @Test
    void aSetOpensThroughItsCommitAloneWithEveryCopy() {
        Sealer.SealedSet set =
                cut.sealer.sealSet(List.of(value(anna, 10), withdrawal(), value(anna, 30), withdrawal()), cut.random);
        cut.add(B, set.members());
        cut.add(A, set.members().only(2));
        assertThat(cut.cents()).containsOnly(NONE);
        assertThat(cut.headCount()).isZero();
        cut.add(C, set.commit());
        assertThat(cut.headCount()).isEqualTo(1);
        cut.add(C, set.commit());
        assertThat(cut.cents()).containsExactly(30, 10, NONE, 30, NONE, 0, 0);
    }

    @Test
    void noLinkFromOutsideCountsToASet() {
        Sealer.SealedSet set = cut.sealer.sealSet(List.of(value(anna, 10)), cut.random);
        cut.add(B, Entries.concat(List.of(set.members(), set.commit())));
        cut.add(A, falselyLinked(anna, 20, B, 0));
        cut.add(A, falselyLinked(anna, 30, B, 1));
        assertThat(cut.cents()).containsExactly(20, 30, 10, 0);
    }

    /** Only a dishonest validator takes such an entry, and only its own key can link to it. */
    @Test
    void aLinkOpensItsTargetWhateverThatOnesProof() {
        Prepared bid = bid(anna, 10);
        byte[] bytes = Prepared.signed(List.of(bid)).bytes();
        bytes[Entries.PROOF_AT]++;
        Entries unproved = cut.sealer.sign(bytes, List.of(anna));
        linker.acknowledged(
                new Prepared(cut.sealer.auction(), anna, false, bid.key, bytes.clone()), cut.add(A, unproved));
        send(B, bid(anna, 20));

        assertThat(cut.headCount()).isEqualTo(1);
        assertThat(cut.cents()).containsExactly(10, 20);
        LotShares.Sealed asked = new LotShares.Sealed(cut.sealer.auction(), 0, 0, unproved, Optional.empty());
        assertThat(asked.check(cut.sealer.cluster()).openable().count()).isZero();
    }

    @Test
    void aCopyOfARivalsCiphertextOpensThroughNoLink() {
        Entries rivals = send(A, bid(anna, 10));
        Link rivalsLink = send(A, bid(anna, 20)).link(0);
        byte[] copy = Prepared.signed(List.of(bid(bert, 30))).bytes();
        System.arraycopy(rivals.bytes(), Entries.U_AT, copy, Entries.U_AT, Entries.LINK_AT - Entries.U_AT);
        cut.add(B, cut.sealer.sign(copy, List.of(bert)));
        Prepared head = bid(bert, 40);
        head.fixLink(() -> Optional.of(new Link(Link.position(B, 0), rivalsLink.high(), rivalsLink.low())));
        cut.add(B, Prepared.signed(List.of(head)));
        assertThat(cut.cents()).containsExactly(10, 20, NONE, 40);
    }

    @Test
    void aCopyOfARivalsMembersOpensThroughNeitherCommit() {
        Sealer.SealedSet rivals = cut.sealer.sealSet(List.of(value(anna, 10), value(anna, 20)), cut.random);
        Sealer.SealedSet own = cut.sealer.sealSet(List.of(value(bert, 30), value(bert, 40)), cut.random);
        cut.add(A, Entries.concat(List.of(rivals.members(), rivals.commit())));
        byte[] commit = own.commit().bytes();
        rivals.commit().link(0).write(commit, 0);
        cut.add(B, cut.sealer.sign(commit, List.of(bert)));
        for (Sealer.SealedSet joined : List.of(rivals, own)) {
            ByteBuffer copy = ByteBuffer.wrap(rivals.members().only(1).bytes())
                    .put(Entries.KEY_AT, bert.key().verifyingKey().bytes())
                    .putLong(Entries.TAG_AT, joined.commit().tag(0));
            cut.add(C, cut.sealer.sign(copy.array(), List.of(bert)));
        }
        assertThat(cut.cents()).containsExactly(10, 20, 0, 0, NONE, NONE);
    }

    @Test
    void aLotsSharesCoverABidInASet() {
        Entries members =
                cut.sealer.sealSet(List.of(value(anna, 10)), cut.random).members();
        LotShares.Sealed asked = new LotShares.Sealed(cut.sealer.auction(), 0, 0, members, Optional.empty());
        assertThat(asked.check(cut.sealer.cluster()).openable().count()).isOne();
    }

    private Entries send(LaneId lane, Prepared bid) {
        linker.link(bid);
        Entries entry = Prepared.signed(List.of(bid));
        linker.acknowledged(bid, cut.add(lane, entry));
        return entry;
    }

    private Entries falselyLinked(Sealer.Bidder bidder, int cents, LaneId lane, int place) {
        Prepared bid = bid(bidder, cents);
        bid.fixLink(() -> Optional.of(new Link(Link.position(lane, place), 1, 2)));
        return Prepared.signed(List.of(bid));
    }

    private Prepared bid(Sealer.Bidder bidder, int cents) {
        return cut.sealer
                .prepare(List.of(value(bidder, cents)), false, cut.random)
                .getFirst();
    }

    private static Sealer.Value value(Sealer.Bidder bidder, int cents) {
        return Sealer.Value.bid(
                        bidder, 0, Line.numbered(cents), Revision.at(0), Entries.NO_MARK, new Money(cents), Money.ZERO)
                .withMegawatts(cents / 10);
    }

    private Sealer.Value withdrawal() {
        return Sealer.Value.withdrawal(anna, 0, Line.FIRST, Revision.at(0), Entries.NO_MARK);
    }
}
