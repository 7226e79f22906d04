package gavel.oracle.model;

import gavel.oracle.history.Answer;
import gavel.oracle.history.Answer.Verdict;
import gavel.oracle.history.Ask;
import gavel.oracle.history.Row;
import gavel.oracle.history.Shown;
import gavel.oracle.history.Step;
import gavel.oracle.model.Breach.Rule;
import gavel.oracle.model.Course.Send;
import gavel.oracle.model.Course.Stop;
import gavel.oracle.model.Course.Warning;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Holds a command's answer to the world as it is when the command ends. */
final class Hearing {
    private final Reading end;
    private final Given given;
    private final Answer answer;
    private final List<Breach> breaches = new ArrayList<>();

    private Hearing(Reading end) {
        this.end = end;
        this.given = end.given();
        this.answer = given.answer();
    }

    /** What is false in the answer, if the command took this course from that read. */
    static Optional<Breach> objection(Reading start, Course course, Reading end) {
        Hearing hearing = new Hearing(end);
        hearing.require(hearing.answer.verdict() != Verdict.CRASHED, Rule.HEARS_THE_TRUTH, "it crashed");
        switch (course) {
            case Stop stop -> hearing.ofStop(stop);
            case Send _ when hearing.given.verb() == Step.Verb.LIST -> hearing.ofList();
            case Send send when hearing.given.verb() == Step.Verb.RESEND -> hearing.ofResend(send);
            case Send send when hearing.given.verb().puts() -> hearing.ofPut(send);
            case Send send -> hearing.ofInstruction(start, send);
        }
        return hearing.breaches.stream().findFirst();
    }

    static String words(Place line, Ask ask, Bid bid) {
        return new Shown(line.lot(), ask, line.number(), bid.deposit(), Shown.State.STANDS, "").terms();
    }

    private void ofStop(Stop stop) {
        boolean refusal = stop == Stop.REFUSED && answer.verdict() == Verdict.FAILED;
        require(
                refusal || answer.verdict() == Verdict.NOTHING_SENT,
                Rule.HEARS_THE_TRUTH,
                "it must send nothing, and say so");
        require(
                answer.exit().orElse(stop.exit()) == stop.exit(),
                Rule.HEARS_THE_TRUTH,
                "it must exit with " + stop.exit());
        require(refusal || !given.played().sent(), Rule.NOTHING_SENT_IS_TRUE, "it sent entries");
    }

    /** "Saved means that it has a receipt." "An instruction that is not saved is refused, waiting or unconfirmed." */
    private void ofPut(Send send) {
        switch (answer.verdict()) {
            case CONFIRMED ->
                require(
                        send.sealed().stream().allMatch(end.world()::hasArrived),
                        Rule.HEARS_THE_TRUTH,
                        "it is saved, and has not arrived");
            case FAILED -> {
                require(
                        send.sealed().stream().anyMatch(it -> !end.terms().takes(it)),
                        Rule.CLEAR_INSTRUCTION_SUCCEEDS,
                        "nothing was refused");
                require(
                        send.sealed().stream().noneMatch(this::isLive),
                        Rule.HEARS_THE_TRUTH,
                        "it is unconfirmed, and does not say so");
            }
            case UNCONFIRMED ->
                require(
                        !given.fault().isFair() || given.mayHaveHeardLate(),
                        Rule.CLEAR_INSTRUCTION_SUCCEEDS,
                        "a quorum answered");
            default -> require(false, Rule.CLEAR_INSTRUCTION_SUCCEEDS, "nothing stops it");
        }
    }

    private void ofInstruction(Reading start, Send send) {
        boolean arrived = send.sealed().stream().allMatch(end.world()::hasArrived)
                && send.resent().stream().allMatch(it -> end.world().hasArrived(it) || !isLive(it));
        boolean stands = start.terms().isOpen()
                && send.asked().entrySet().stream()
                        .allMatch(asked -> send.sealed().stream()
                                .filter(it -> it.tie().isPresent() && it.place().equals(asked.getKey()))
                                .map(end.firm()::placed)
                                .findFirst()
                                .map(it -> within(it.place()).equals(it.bids()))
                                .orElseGet(() -> within(asked.getKey()).equals(asked.getValue())));
        boolean overtaken = !start.terms().equals(end.terms())
                || !end.terms().isOpen()
                || send.all().stream().anyMatch(it -> !end.terms().takes(it) || isOverridden(it));
        switch (answer.verdict()) {
            case CONFIRMED -> {
                require(arrived && stands, Rule.HEARS_THE_TRUTH, "it is confirmed, and does not stand");
                require(send.warning() != Warning.ALWAYS, Rule.HEARS_THE_TRUTH, "it must exit with 1");
                require(
                        !given.fault().showsBids()
                                || given.isSealer()
                                || end.foreignRows().noneMatch(row -> isOnItsLots(row.getKey())),
                        Rule.HEARS_THE_TRUTH,
                        "it does not warn of a book that may yet count");
                require(tellsOfNewRanks(start), Rule.HEARS_THE_TRUTH, "it does not say that a step ranks anew");
                ofShown();
            }
            case FAILED -> {
                require(
                        overtaken
                                || (arrived && !stands)
                                || send.warning() != Warning.NEVER
                                || isJoined(start)
                                || meetsABook(),
                        Rule.CLEAR_INSTRUCTION_SUCCEEDS,
                        "nothing was refused, overridden or left out");
                require(
                        send.sealed().stream().allMatch(it -> end.world().hasArrived(it) || !isLive(it)),
                        Rule.HEARS_THE_TRUTH,
                        "it is unconfirmed, and does not say so");
                // It may have read before the order that has refused it.
                if (new Hearing(new Reading(given, end.world(), start.terms())).showsFalsely()) {
                    ofShown();
                }
            }
            case UNCONFIRMED -> require(!given.fault().isFair(), Rule.CLEAR_INSTRUCTION_SUCCEEDS, "a quorum answered");
            default -> require(false, Rule.CLEAR_INSTRUCTION_SUCCEEDS, "nothing stops it");
        }
    }

    /** "Adding or dropping a step moves the later ones to other lines, where they rank anew. The command says so." */
    private boolean tellsOfNewRanks(Reading start) {
        List<Place> lines = Place.of(given.rows());
        Map<Place, Bid> before = start.firm().standing();
        boolean moves = false;
        for (int i = 0; i < lines.size(); i++) {
            Row row = given.rows().get(i);
            Bid bid = Bid.of(row);
            moves |= row.line() == 0
                    && row.reference().isEmpty()
                    && !(before.containsKey(lines.get(i))
                            && before.get(lines.get(i)).ask().equals(row.ask()))
                    && before.entrySet().stream()
                            .anyMatch(old -> old.getKey().lot().equals(row.lot())
                                    && old.getValue().equals(bid)
                                    && !bid.ranksAs(end.firm().standing().getOrDefault(old.getKey(), Bid.NONE)));
        }
        return !given.verb().setsBook()
                || !moves
                || !given.fault().isFair()
                || !given.command().via().hasNotes()
                || answer.words().contains("rank");
    }

    /** Whether another machine has placed a bid beside the command's since the read. */
    private boolean isJoined(Reading start) {
        return given.verb() != Step.Verb.WITHDRAW
                && end.firm().standing().keySet().stream()
                        .filter(line -> given.rows().isEmpty() || isOnItsLots(line))
                        .map(line -> end.firm().last(line).orElseThrow())
                        .anyMatch(it ->
                                it.step() != given.step() && !start.world().hasArrived(it));
    }

    /** Whether a book that seems as if it may yet count would change a bid on one of the command's lots. */
    private boolean meetsABook() {
        return end.uncommittedBooks()
                .flatMap(book -> book.place().isBorder()
                        ? Stream.of(book.place())
                        : Stream.concat(book.bids().keySet().stream(), end.firm().standing().keySet().stream()))
                .anyMatch(line -> given.rows().isEmpty() || isOnItsLots(line));
    }

    private boolean isOnItsLots(Place line) {
        return !given.command().on(line.lot()).isEmpty();
    }

    private void ofResend(Send send) {
        require(
                !given.fault().isFair() || send.resent().stream().noneMatch(this::isLive),
                Rule.NO_INSTRUCTION_VANISHES,
                "an unconfirmed instruction was not resent");
    }

    /** It "exits with 3 while any bid or change is unconfirmed", and otherwise with 1 if a bid "does not compete". */
    private void ofList() {
        boolean doubts = answer.verdict() == Verdict.UNCONFIRMED || answer.verdict() == Verdict.NOTHING_SENT;
        if (doubts && !given.fault().isFair()) {
            return;
        }
        // The rows of any machine's book may have come without its commit.
        boolean mayDoubt = end.world()
                .such((it, at) -> !at.arrived() && (it.isBook() || at.folders().contains(given.machine())))
                .anyMatch(it -> it.isBook() || !end.terms().isCancelled(it) || isLastWord(it));
        mayDoubt |= end.world().such(end::wasCutOffFromItsReceipt).anyMatch(this::isLastWord);
        // A program may still be waiting for the receipt of one that has arrived.
        mayDoubt |= given.command().via().staysUp() && end.isAnyProgramSending();
        require(mayDoubt || !doubts, Rule.CLEAR_INSTRUCTION_SUCCEEDS, "nothing is unconfirmed");
        require(
                doubts || end.pending().noneMatch(this::isLive),
                Rule.NO_INSTRUCTION_VANISHES,
                "it does not say that an instruction is unconfirmed");
        if (!doubts && answer.exit().isPresent()) {
            boolean fails = answer.verdict() == Verdict.FAILED;
            require(
                    (fails && (meetsABook() || hasRefusedBid() || hasMissedTheClose()))
                            || end.views()
                                    .map(view ->
                                            view.waiting().isEmpty() ? end.voidBids(view, _ -> true) : Warning.ALWAYS)
                                    .anyMatch(warning -> warning != (fails ? Warning.NEVER : Warning.ALWAYS)),
                    Rule.HEARS_THE_TRUTH,
                    fails ? "every bid competes" : "a bid does not compete");
        }
        ofShown();
        List<String> shown = shown(Shown.State.STANDS, Shown.State.UNCONFIRMED, Shown.State.WAITING);
        end.firm().standing().forEach((line, bid) -> {
            require(
                    shown.contains(readBack(line, bid)),
                    Rule.HEARS_THE_TRUTH,
                    "it does not show " + words(line, bid.ask(), bid));
        });
        if (end.terms().stage() == Terms.Stage.OPEN && given.command().via().hasNotes()) {
            end.hoped().waiting().forEach((line, bid) -> {
                require(
                        shown.contains(readBack(line, bid))
                                || !bid.equals(end.firm().waiting().get(line)),
                        Rule.HEARS_THE_TRUTH,
                        "it does not show the waiting " + words(line, bid.ask(), bid));
            });
        }
    }

    /** It does not compete either. The manual does not say when it is past. */
    private boolean hasRefusedBid() {
        return end.world()
                .such((it, _) -> it.kind() == Instruction.Kind.STOPPED && !it.isBook())
                .anyMatch(it -> !it.bids().isEmpty());
    }

    /** Whether the folder's last word on a line is a bid that is "excluded", since "it missed the close". */
    private boolean hasMissedTheClose() {
        return end.terms().stage() == Terms.Stage.CLOSED
                && end.hoped().standing().keySet().stream()
                        .anyMatch(line ->
                                !end.world().hasArrived(end.hoped().last(line).orElseThrow()));
    }

    private boolean isLastWord(Instruction it) {
        return end.hoped().last(it.place()).filter(it::equals).isPresent();
    }

    /** A bid is acknowledged only if it stands and its folder has no change pending, and waiting only if it waits. */
    private void ofShown() {
        List<String> sure = end.firm().standing().entrySet().stream()
                .filter(bid -> end.pending()
                        .map(end.hoped()::placed)
                        .noneMatch(it -> it.place().covers(bid.getKey())
                                && it.isLaterThan(end.firm().last(bid.getKey()).orElseThrow())
                                && !bid.getValue().equals(it.bids().get(bid.getKey()))))
                .map(bid -> readBack(bid.getKey(), bid.getValue()))
                .collect(Collectors.toList());
        shown(Shown.State.STANDS)
                .forEach(bid -> require(sure.remove(bid), Rule.HEARS_THE_TRUTH, "it shows " + bid + " as standing"));
        List<String> waiting = end.views()
                .flatMap(view -> view.waiting().entrySet().stream())
                .map(bid -> readBack(bid.getKey(), bid.getValue()))
                .toList();
        shown(Shown.State.WAITING)
                .forEach(
                        bid -> require(waiting.contains(bid), Rule.HEARS_THE_TRUTH, "it shows " + bid + " as waiting"));
    }

    private boolean showsFalsely() {
        ofShown();
        return !breaches.isEmpty();
    }

    private String readBack(Place line, Bid bid) {
        boolean isRevealed = end.terms().stage() == Terms.Stage.CLOSED;
        return words(line, line.line().startsWith(Place.WRITE_ONLY) && !isRevealed ? Ask.NONE : bid.ask(), bid);
    }

    private List<String> shown(Shown.State... states) {
        return answer.bids().stream()
                .filter(bid -> List.of(states).contains(bid.state()))
                .distinct()
                .map(Shown::terms)
                .toList();
    }

    private Map<Place, Bid> within(Place place) {
        return end.firm().standing().entrySet().stream()
                .filter(bid -> place.covers(bid.getKey()))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** Whether it has not arrived, and would count if it did, even after the rest of its folder. */
    private boolean isLive(Instruction it) {
        View known = end.withoutBooks(_ -> true).hoped();
        return end.terms().takes(it)
                && !end.world().hasArrived(it)
                && end.world()
                        .such((_, at) -> at.arrived() || at.folders().contains(given.machine()))
                        .filter(later -> !later.equals(it)
                                && !it.isLaterThan(later)
                                && end.terms().takes(later))
                        .filter(later -> !later.isBook() || end.world().hasArrived(later))
                        .noneMatch(later -> known.placed(later)
                                .place()
                                .covers(known.placed(it).place()));
    }

    private boolean isOverridden(Instruction it) {
        return end.world()
                .such((later, at) ->
                        at.arrived() && later.isLaterThan(it) && end.terms().takes(later))
                .anyMatch(later -> end.firm()
                        .placed(later)
                        .place()
                        .meets(end.firm().placed(it).place()));
    }

    private void require(boolean holds, Rule rule, String detail) {
        if (!holds) {
            breaches.add(new Breach(rule, given.step(), detail));
        }
    }
}
