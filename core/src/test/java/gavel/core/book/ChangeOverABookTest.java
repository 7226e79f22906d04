package gavel.core.book;

import static gavel.core.bidding.Batches.ACCOUNT;
import static gavel.core.bidding.Batches.SEALER;
import static gavel.core.bidding.Batches.slot;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.bidding.Batches;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Where no entry has a mark, a book's row is only a new price for its line, so a conditional change of that line counts. */
class ChangeOverABookTest {
    private static final long BID = Revision.FIRST_DATE + 100;
    private static final long BOOK = Revision.FIRST_DATE + 200;
    private static final long CHANGE = Revision.FIRST_DATE + 300;

    private final Random random = new Random(1);

    @Test
    void aChangeThatSawTheBookHoldsItsDeposit() {
        assertThat(heldCentsIfTheChangeSaw(BOOK)).isEqualTo(2_000);
    }

    @Test
    void soDoesOneThatSawOnlyTheBid() {
        assertThat(heldCentsIfTheChangeSaw(BID)).isEqualTo(2_000);
    }

    private long heldCentsIfTheChangeSaw(long seen) {
        Sealer.SealedSet set = SEALER.sealBook(List.of(bid(BOOK, 500)), false, random);
        Entries first = SEALER.seal(List.of(bid(BID, 1_000)), random);
        Entries change = Batches.EARLIER.conditional(bid(CHANGE, 2_000), new Scope.Conditional(seen, false), random);
        Book book = BookTest.emptyBook(1);
        List.of(first, set.members(), set.commit(), change).forEach(entry -> book.count(slot(entry), entry, 0));
        return book.heldCents(ACCOUNT.key().verifyingKey());
    }

    private static Sealer.Value bid(long revision, long depositCents) {
        return Sealer.Value.bid(
                ACCOUNT, 0, Line.FIRST, new Revision(revision), Entries.NO_MARK, Money.ZERO, new Money(depositCents));
    }
}
