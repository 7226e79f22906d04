package gavel.oracle.model;

import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import gavel.oracle.model.Course.Send;
import gavel.oracle.model.Course.Stop;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The manual's "Direct instructions", for a command that has no mistake in the terms that it goes by. */
record Putting(Reading reading) {
    Stream<Course> courses() {
        Given given = reading.given();
        List<Row> rows = given.rows();
        List<Place> lines = Place.of(rows);
        Stream<Course> slips = IntStream.range(0, rows.size())
                .filter(i -> rows.get(i).ask().isPresent() && reading.stops(Bid.of(rows.get(i))))
                .mapToObj(i -> Stop.MISFIT);
        boolean maySend = IntStream.range(0, rows.size())
                .allMatch(i ->
                        !reading.stops(Bid.of(rows.get(i))) || maySeemUnchanged(lines.get(i), Bid.of(rows.get(i))));
        return Stream.concat(slips, Stream.of(send(lines)).filter(_ -> maySend).flatMap(this::ordered));
    }

    /** "Slips are judged by what the folder knows", which may be any of the line's past. */
    private boolean maySeemUnchanged(Place line, Bid bid) {
        return reading.world()
                .such((it, _) -> it.bids().containsKey(line))
                .map(it -> it.bids().get(line))
                .anyMatch(old -> old.ask().equals(bid.ask()) && old.deposit() == bid.deposit());
    }

    /** "Each row sets its line, whatever that holds." */
    private Send send(List<Place> lines) {
        Given given = reading.given();
        if (given.verb() == Step.Verb.PUT_BOOK) {
            return Send.of(given.book(reading.terms()));
        }
        Send all = Send.NOTHING;
        for (int i = 0; i < lines.size(); i++) {
            Row row = given.rows().get(i);
            all = all.and(
                    row.ask().isPresent()
                            ? Send.of(given.seals(reading.terms(), lines.get(i), Map.of(lines.get(i), Bid.of(row))))
                            : reading.ends(Place.namedBy(row)));
        }
        return all;
    }

    /**
     * "Its date can be early by as long as the validators' time took to reach the machine." "It stops with 2 if the machine slept
     * before it was sealed, or if the folder has an instruction for its line that may be later."
     */
    private Stream<Course> ordered(Send send) {
        Given given = reading.given();
        List<Instruction> rivals = reading.world()
                .such((it, at) -> !given.isOwn(it, at) && given.mayPrecede(it))
                .filter(it -> send.asked().keySet().stream().anyMatch(it.place()::meets))
                .toList();
        return Stream.<Stream<Course>>of(
                        Stream.of(send),
                        given.fault().sleeps() || !rivals.isEmpty() ? Stream.of(Stop.MISFIT) : Stream.empty(),
                        rivals.stream().filter(it -> it.step() < given.step()).flatMap(rival -> before(rival, send)))
                .flatMap(courses -> courses);
    }

    /** "It overrides all that this folder gave before it", so a row that meets a later one of its own keeps its date. */
    private Stream<Course> before(Instruction rival, Send send) {
        return Course.together(send.sealed().stream().map(it -> {
            boolean followsOwn = reading.world()
                    .such(reading.given()::isOwn)
                    .anyMatch(own -> own.isLaterThan(rival) && own.place().meets(it.place()));
            return followsOwn
                    ? Stream.of(Send.of(it))
                    : Stream.of(Send.of(it), Send.of(it.dated(rival.date().order() - 0.01)));
        }));
    }
}
