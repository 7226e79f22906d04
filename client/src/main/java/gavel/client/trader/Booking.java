package gavel.client.trader;

import gavel.client.trader.Plan.Action;
import gavel.client.trader.Plan.Step;
import gavel.client.trader.Rows.Row;
import gavel.protocol.Edition;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Scope;
import gavel.sheet.Texts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Plans a book: the one set that makes the account's bids, or those on some borders, equal to the rows, whatever was said before. */
final class Booking {
    private record Offer(Optional<Ask> ask, Optional<Money> deposit, boolean isNamed) {}

    private final Planner planner;
    private final View view;
    private final Revision revision;
    private final Predicate<String> covered;
    private final boolean isWhole;

    /** A whole book's commit sweeps all lots. Listings from before 7.0.0 take no sweep in another. */
    private final boolean sweepsEachLot;

    /** By row. They are most of the work, and are made side by side. */
    private final Map<Integer, Supplier<Step>> steps = new TreeMap<>();

    private final List<Step> withdrawals = new ArrayList<>();
    private boolean hasMembers;

    Booking(Planner planner, Request book) {
        this.planner = planner;
        this.view = planner.view;
        this.covered = planner.setting.terms().coveredBy(book);
        this.isWhole = book instanceof Request.Book;
        this.sweepsEachLot = !isWhole && view.auction().rules().has(Edition.V7);
        this.revision = planner.revisionAbove(LongStream.concat(
                        lines().mapToLong(LineView::highestRevision),
                        besideLines().mapToLong(word -> word.precedence.revision()))
                .max()
                .orElse(0));
    }

    void plan(Set<String> borders, List<Wish> wishes) {
        Terms terms = planner.setting.terms();
        Set<String> unknown = new TreeSet<>(borders);
        terms.listing().lots().forEach(lot -> terms.border(lot.name()).ifPresent(unknown::remove));
        unknown.forEach(
                border -> planner.mistake(terms.listing().name() + " has no lot on the border " + Texts.quote(border)));
        if (view.present().mayHaveChosenLines()) {
            planner.mistake(terms.listing().name() + " was listed before 6.0.0, and takes only whole books");
        }
        wishes.stream()
                .filter(wish -> unknown.isEmpty() && isListed(wish.lot()) && !covered.test(wish.lot()))
                .forEach(wish ->
                        planner.mistake(wish.row(), wish.mistake("lot", wish.lot() + " is on no border of this book")));
        plan(wishes);
    }

    void plan(List<Wish> wishes) {
        Map<String, List<Row>> byLot = Rows.of(planner, wishes);
        (sweepsEachLot ? planner.setting.terms().listing().lots().stream().map(Listing.Lot::name) : view.lots())
                .filter(covered)
                .filter(this::isListed)
                .forEach(lot -> byLot.putIfAbsent(lot, List.of()));
        byLot.forEach(this::plan);
        if (!hasMembers && isWhole) {
            // A commit needs a member.
            planner.setting.terms().listing().lots().stream()
                    .filter(lot -> isListed(lot.name()))
                    .findFirst()
                    .map(lot -> view.line(new LineId(lot.name(), Line.FIRST)))
                    .ifPresent(line -> stage(line, Optional.empty(), Money.ZERO, Word.FILLER, ""));
        }
        if (Stream.concat(lines().flatMap(LineView::possibleTops), besideLines())
                .anyMatch(planner::mayBeLater)) {
            planner.mistake("the account's bids were changed while this book" + NothingSent.OVERTAKEN);
        }
        steps.values().parallelStream().map(Supplier::get).toList().forEach(planner::add);
        withdrawals.forEach(planner::add);
    }

    /** Members go in the order of their lines, since a file may be sorted by its prices. */
    private void plan(String lot, List<Row> rows) {
        Map<LineId, Row> byLine = rows.stream().collect(Collectors.toMap(Row::id, row -> row));
        Optional<LineId> sweeping = LongStream.iterate(1, number -> number + 1)
                .mapToObj(number -> new LineId(lot, Line.numbered(number)))
                .filter(id -> !byLine.containsKey(id))
                .findFirst()
                .filter(_ -> sweepsEachLot);
        // What the bids ask that do not stay as they are.
        Set<Offer> leaving = new HashSet<>();
        for (LineView line : view.on(lot)) {
            Row row = byLine.get(line.id());
            line.firm()
                    .filter(firm -> !firm.isWithdrawal())
                    .filter(firm -> row == null
                            || !firm.amount.equals(Optional.of(row.wish().ask()))
                            || !offer(row).deposit().equals(Optional.of(firm.deposit)))
                    .ifPresent(firm -> leaving.add(new Offer(firm.amount, Optional.of(firm.deposit), firm.isNamed())));
            if (row == null) {
                line.liveBid().ifPresent(bid -> withdraw(line, bid, sweeping));
            }
        }
        rows.stream()
                .sorted(Comparator.comparing(row -> row.id().line()))
                .forEachOrdered(row -> set(row, leaving.contains(offer(row))));
        sweeping.ifPresent(id -> planner.seal(planner.draft(
                view.line(id), revision, Optional.empty(), Money.ZERO, Entries.NO_MARK, "", Scope.SWEEP)));
    }

    private Offer offer(Row row) {
        Wish wish = row.wish();
        return new Offer(
                Optional.of(wish.ask()),
                wish.deposit().or(() -> planner.limits.standardDeposit(wish.lot())),
                !wish.reference().isEmpty());
    }

    /** An unchanged row is sealed too, to override an earlier change that no read shows yet. */
    private void set(Row row, boolean mayHaveMoved) {
        Wish wish = row.wish();
        LineView line = view.line(row.id());
        planner.depositFor(wish).ifPresent(deposit -> {
            Optional<Ask> ask = Optional.of(wish.ask());
            stage(line, ask, deposit, row.mark(), wish.reference());
            steps.put(row.index(), () -> {
                Step step = planner.stepSetting(line, wish, deposit);
                return step.action() != Action.KEEP && mayHaveMoved && hasMoved(row) ? step.rankingAnew() : step;
            });
        });
    }

    /** A row with a reference is another bid unless that stands elsewhere. */
    private boolean hasMoved(Row row) {
        Wish wish = row.wish();
        return wish.reference().isEmpty()
                || view.references()
                        .bidsWith(wish.lot(), wish.reference())
                        .anyMatch(bid -> bid.amount.equals(Optional.of(wish.ask()))
                                && view.line(bid.id).firm().equals(Optional.of(bid)));
    }

    /** A whole book's sweep ends any bid but a plain one, so that it needs room only for its rows. Validators weigh another's members. */
    private void withdraw(LineView line, Word bid, Optional<LineId> sweeping) {
        if ((!isWhole || line.mayHavePlainBid()) && !sweeping.equals(Optional.of(line.id()))) {
            stage(line, Optional.empty(), Money.ZERO, Entries.NO_MARK, "");
        }
        withdrawals.add(Step.withdrawing(line, view.references().of(bid)));
    }

    private void stage(LineView line, Optional<Ask> ask, Money deposit, long mark, String reference) {
        hasMembers = true;
        planner.seal(planner.draft(line, revision, ask, deposit, mark, reference, Scope.LINE));
    }

    private Stream<LineView> lines() {
        return view.lots().filter(covered).flatMap(lot -> view.on(lot).stream());
    }

    /** The sweeps and the uncommitted rows that reach its lots. */
    private Stream<Word> besideLines() {
        return Stream.of(
                        view.lots().filter(covered).flatMap(lot -> view.sweeps(lot).stream()),
                        view.present().lines().books().stream().filter(book -> !isWhole && !view.isVoid(book)),
                        view.staged().values().stream()
                                .flatMap(lot -> lot.values().stream())
                                .filter(row -> !row.isInAPart() || covered.test(row.id.lot())))
                .flatMap(words -> words);
    }

    private boolean isListed(String lot) {
        return planner.limits.unlisted(lot).isEmpty();
    }
}
