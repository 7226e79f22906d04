package gavel.client.trader;

import gavel.protocol.Money;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.BidKey;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.KeySecrets;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Scope;
import gavel.protocol.bid.Sealer;
import gavel.protocol.file.Evidence;
import gavel.protocol.file.ReceiptFile;
import gavel.protocol.file.RowProofFile;
import gavel.protocol.lane.Rank;
import gavel.protocol.lane.Receipt;
import gavel.protocol.tally.Status;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;

/** One entry of the account, and what is known of it. What is known only grows. It is guarded as its {@link Words} are. */
final class Word {
    /** The mark of an empty book's one member, and of any withdrawal that earlier releases sent only to keep line 1 free. */
    static final long FILLER = -1;

    final Words listing;
    final Digest slot;
    final Entries entry;
    final Precedence precedence;
    final Money deposit;
    final long sealedMark;

    /** The line in its header, or else the one to which a tied change has {@linkplain TiedChanges followed} its bid. */
    LineId id;

    /** The one that it was sealed with, or else the one that {@link LineIndex} found it to take from the bid below it. */
    long mark;

    /** Empty for a withdrawal, and if it cannot be read. */
    Optional<Ask> amount = Optional.empty();

    /** Empty also if only another folder has the text. */
    String reference = "";

    /** Present if this folder sealed it. */
    Optional<Fact.Sealed> sealed = Optional.empty();

    /** The key in its link, if it is in a set, was sealed elsewhere and could be read. */
    Optional<BidKey> linked = Optional.empty();

    Optional<Receipt> receipt = Optional.empty();
    Optional<Fact.Revealed> revealed = Optional.empty();
    Optional<Reason> against = Optional.empty();
    boolean excluded;

    /** Present in a commit, once a member's row shows that it counted. It has no row of its own. */
    Optional<Rank> rankByRows = Optional.empty();

    /** Present in a member of a set, once it is no longer {@link Sets staged}. */
    private Optional<Word> commit = Optional.empty();

    /** Whether it is what {@link #asEnding} gave. */
    private boolean isEnding;

    Word(Words listing, Entries entry, LineId id, Precedence precedence, long mark) {
        this.listing = listing;
        this.slot = precedence.slot();
        this.entry = entry;
        this.id = id;
        this.precedence = precedence;
        this.deposit = precedence.withdrawal() ? Money.ZERO : new Money(entry.depositCents(0));
        this.sealedMark = mark;
        this.mark = mark;
    }

    /** Stands for it, as it is known now, on another line where it has ended a bid. It is a withdrawal with this date there. */
    Word asEnding(Precedence date) {
        Word ending = new Word(listing, entry, id, new Precedence(date.revision(), date.tag(), true, slot), mark);
        ending.isEnding = true;
        ending.reference = reference;
        ending.sealed = sealed;
        ending.receipt = receipt;
        ending.revealed = revealed;
        ending.against = against;
        ending.excluded = excluded;
        ending.rankByRows = rankByRows;
        ending.commit = commit;
        return ending;
    }

    static Entries bytes(List<Word> words) {
        return Entries.concat(words.stream().map(word -> word.entry).toList());
    }

    /** A book's commit is one, on the lines that it sweeps. */
    boolean isWithdrawal() {
        return precedence.withdrawal() || isCommit();
    }

    /** Whether it is a {@link Scope#isByMark withdrawal by mark}, in a listing that knows those. */
    boolean isByMark() {
        return listing.lines().hasMarks() && Scope.isByMark(scope(), entry.isWithdrawal(0), sealedMark);
    }

    boolean endsOnlyItsBid() {
        return isEnding || isByMark();
    }

    /** Whether an entry that has yet to arrive can make it lapse. */
    boolean mayLapse() {
        return scope() instanceof Scope.Conditional && !isByMark();
    }

    boolean isInABook() {
        return commit.filter(Word::sweeps).isPresent();
    }

    /** Whether it is in a book for some borders, whose commit sweeps nothing. */
    boolean isInAPart() {
        return Sealer.isOfAPart(precedence.tag());
    }

    boolean isCommit() {
        return entry.isCommit(0);
    }

    Scope scope() {
        return entry.scope(0);
    }

    boolean isTied() {
        return scope() instanceof Scope.Tied;
    }

    Line header() {
        return entry.line(0, slot);
    }

    boolean sweeps() {
        return scope().equals(Scope.SWEEP);
    }

    boolean isInSetOf(Word other) {
        return isInSet() && precedence.tag() == other.precedence.tag();
    }

    boolean isInSet() {
        return precedence.tag() != Entries.NO_TAG;
    }

    void countWith(Word itsCommit) {
        commit = Optional.of(itsCommit);
        receipt = itsCommit.receipt;
        against = itsCommit.against;
    }

    /** The entry whose receipt shows that this one counts. */
    Word witness() {
        return commit.orElse(this);
    }

    boolean isOwn() {
        return sealed.isPresent();
    }

    /** A folder keeps none for a commit, which has its members'. */
    Origin origin() {
        List<Word> members = isCommit() ? listing.sets().membersOf(slot) : List.of();
        return (members.isEmpty() ? this : members.getFirst())
                .sealed
                .map(Fact.Sealed::origin)
                .orElse(Origin.ELSEWHERE);
    }

    /** Whether a revocation, a suspension or the withdrawal of its lot has put it out of its listing. */
    boolean isVoided() {
        return (!listing.voided().isEmpty() && listing.voided().contains(entry.key(0)))
                || listing.isWithdrawn(id.lot());
    }

    boolean exceedsItsDeposit() {
        return listing.terms()
                .filter(terms -> !terms.hasLimit())
                .flatMap(terms -> amount.filter(ask -> terms.coverCents(id.lot(), ask) > deposit.cents()))
                .isPresent();
    }

    /** Whether it is known to be in its listing's cut. */
    boolean isProven() {
        return receipt.isPresent() || revealed.isPresent() || rankByRows.isPresent();
    }

    /** Whether validators are known to have it, so that the account's other machines can know of it. */
    boolean isShared() {
        return isProven() || !isOwn() || commit.isPresent();
    }

    /** Whether it is a withdrawal that the account's other machines may not know of. */
    boolean isUnsharedWithdrawal() {
        return isWithdrawal() && !isProven() && (isOwn() || wasCutOff());
    }

    /** Whether it is known not to be in the cut. */
    boolean hasFailed() {
        return !isProven() && (excluded || against.filter(Reason::isFinal).isPresent());
    }

    /** Whether it was refused for good, and not merely cut off by its listing's cancellation. */
    boolean wasRefusedForItself() {
        return hasFailed()
                && against.filter(reason -> reason.isFinal() && reason != Reason.CANCELLED)
                        .isPresent();
    }

    /** Whether its listing's cancellation turned it away. It may still count in the next listing. */
    boolean wasCutOff() {
        return !isProven() && against.equals(Optional.of(Reason.CANCELLED));
    }

    /** A receipt may be that of a later copy, so the tally's row goes first. */
    Optional<Rank> rank() {
        return revealed.map(it -> it.row().rank())
                .or(() -> receipt.map(it -> commit.isPresent() ? it.rank().ofMember(entry.memberIndex(0)) : it.rank()))
                .or(() -> rankByRows);
    }

    Optional<Status> status() {
        return revealed.filter(_ -> !isEnding).map(it -> it.row().status());
    }

    /** It names this entry, also where the receipt is that of its book. */
    Optional<Evidence> evidence() {
        return receipt.<Evidence>map(it -> new ReceiptFile(witness().slot, it).about(slot))
                .or(() -> revealed.flatMap(Fact.Revealed::proof).map(proof -> new RowProofFile(slot, proof)));
    }

    /** Whether its bid has a reference, though only another folder may have the text. */
    boolean isNamed() {
        return mark != FILLER && KeySecrets.isOfAReference(mark);
    }

    /** The mark of its reference. All bids that have none share that of the empty text. */
    long name() {
        return isNamed() ? mark : Entries.NO_MARK;
    }

    boolean saysTheSame(Word other) {
        return isWithdrawal()
                ? other.isWithdrawal()
                : equals(other) || (amount.isPresent() && amount.equals(other.amount) && deposit.equals(other.deposit));
    }
}
