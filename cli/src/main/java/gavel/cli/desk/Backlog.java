package gavel.cli.desk;

import gavel.client.ClusterException;
import gavel.sheet.Sheet;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The instructions that wait for the validators for as long as the desk runs, in the order in which they came. One that waited and
 * then failed stays too, until its trader has seen that, since the page that gave it may be gone. Thread-safe.
 */
final class Backlog {
    static final int MOST_INSTRUCTIONS = 100;
    static final int MOST_ROWS = 2 * Sheet.MAX_ROWS;

    private static final int ROWS_LISTED = 8;

    /** By then a page shows the entries of an instruction itself, and need no longer name it. */
    private static final Duration REMEMBERED = Duration.ofMinutes(1);

    /**
     * An instruction as the API lists it.
     *
     * @param rows the first few of its {@code size}
     * @param waiting false once it is being sent, or has failed
     * @param stored whether anything of it was. Otherwise one that has failed never counts
     */
    record Listed(
            String ticket,
            String id,
            String user,
            Digest auction,
            Form.Kind kind,
            int size,
            List<Form.Row> rows,
            Optional<String> label,
            boolean waiting,
            boolean stored) {}

    /** An instruction's place in the order. It is taken before the call's body is read, since a long one takes longer. */
    final class Place {
        private final String ticket;
        private final Digest auction;
        private final Instruction instruction;
        private final CompletableFuture<?> earlier;
        private @Nullable Listed listed;
        private boolean isDismissed;

        private Place(String ticket, Digest auction, Instruction instruction, CompletableFuture<?> earlier) {
            this.ticket = ticket;
            this.auction = auction;
            this.instruction = instruction;
            this.earlier = earlier;
        }

        /** Returns what completes when it is this one's turn. It throws if there is no room. */
        CompletableFuture<?> fill(Form form) {
            synchronized (Backlog.this) {
                List<Listed> waiting = places.stream()
                        .filter(place -> place.instruction.isWaiting())
                        .flatMap(place -> place.listing().stream())
                        .toList();
                if (waiting.size() >= MOST_INSTRUCTIONS
                        || (!waiting.isEmpty()
                                && waiting.stream().mapToInt(Listed::size).sum()
                                                + form.rows().size()
                                        > MOST_ROWS)) {
                    throw new ClusterException(
                            true,
                            "nothing was sent or stored: the desk has no room for more instructions that are not sent yet. Drop one that you no longer mean");
                }
                listed = new Listed(
                        ticket,
                        form.id().orElse(ticket),
                        instruction.user(),
                        auction,
                        form.kind(),
                        form.rows().size(),
                        form.rows().stream().limit(ROWS_LISTED).toList(),
                        form.label(),
                        true,
                        false);
                return earlier;
            }
        }

        private Optional<Listed> listing() {
            return Optional.ofNullable(listed)
                    .map(it -> new Listed(
                            ticket,
                            it.id(),
                            it.user(),
                            auction,
                            it.kind(),
                            it.size(),
                            it.rows(),
                            it.label(),
                            instruction.isWaiting(),
                            !instruction.slots().isEmpty()));
        }

        /** Whether a trader who has looked away has yet to hear of it. */
        private boolean isNews() {
            return instruction.hasWaited() && !isDismissed && (!instruction.end.isDone() || instruction.hasFailed());
        }
    }

    private final List<Place> places = new ArrayList<>();
    private boolean hasStopped;

    synchronized Place add(String ticket, Digest auction, Instruction instruction) {
        CompletableFuture<?> earlier = CompletableFuture.allOf(places.stream()
                .filter(place -> place.auction.equals(auction))
                .map(place -> place.instruction.turn())
                .toArray(CompletableFuture[]::new));
        Place place = new Place(ticket, auction, instruction, earlier);
        places.add(place);
        var _ = instruction.end.thenRunAsync(() -> hasEnded(place));
        if (hasStopped) {
            var _ = stop();
        }
        return place;
    }

    /** Those that have waited for a while, and have not succeeded, oldest first. */
    synchronized List<Listed> list() {
        return places.stream()
                .filter(Place::isNews)
                .flatMap(place -> place.listing().stream())
                .toList();
    }

    /** Gives the entries that the instructions with these ids have stored by then, even once they are forgotten here. */
    synchronized Supplier<Set<Digest>> slotsOf(Set<String> ids) {
        List<Instruction> named = named(ids);
        return () -> named.stream()
                .flatMap(instruction -> instruction.slots().stream())
                .collect(Collectors.toSet());
    }

    /** Says whether one of them has by then ended without success. */
    synchronized BooleanSupplier anyFailed(Set<String> ids) {
        List<Instruction> named = named(ids);
        return () -> named.stream().anyMatch(Instruction::hasFailed);
    }

    synchronized boolean isListed(String ticket) {
        return find(ticket).filter(Place::isNews).isPresent();
    }

    /**
     * Drops the instruction if it still waits, and says whether it is dropped. If it had failed, it is no longer listed. The result is
     * empty for an unknown ticket.
     */
    synchronized Optional<Boolean> drop(String ticket, User by) {
        return find(ticket).map(place -> {
            boolean isDropped =
                    place.instruction.drop("it was dropped" + (by.equals(User.OWNER) ? "" : " by " + by.name()));
            place.isDismissed = place.instruction.end.isDone();
            forgetLater(place);
            return isDropped;
        });
    }

    synchronized Optional<Instruction> instruction(String ticket) {
        return find(ticket).map(place -> place.instruction);
    }

    /** Drops all that wait, and any that come later. It returns how many there were. */
    synchronized long stop() {
        hasStopped = true;
        return places.stream()
                .map(place -> place.instruction)
                .filter(instruction -> instruction.isWaiting() && instruction.drop("the desk was stopped first"))
                .count();
    }

    private List<Instruction> named(Set<String> ids) {
        return places.stream()
                .filter(place -> place.listed != null && ids.contains(place.listed.id()))
                .map(place -> place.instruction)
                .toList();
    }

    private Optional<Place> find(String ticket) {
        return places.stream().filter(place -> place.ticket.equals(ticket)).findFirst();
    }

    private synchronized void hasEnded(Place place) {
        forgetLater(place);
        List<Place> ended = places.stream()
                .filter(it -> it.instruction.end.isDone())
                .sorted(Comparator.comparing(Place::isNews))
                .toList();
        places.removeAll(ended.subList(0, Math.max(0, ended.size() - MOST_INSTRUCTIONS)));
    }

    private void forgetLater(Place place) {
        if (place.instruction.end.isDone() && !place.isNews()) {
            String ticket = place.ticket;
            CompletableFuture.delayedExecutor(REMEMBERED.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(() -> forget(ticket));
        }
    }

    private synchronized void forget(String ticket) {
        places.removeIf(place -> place.ticket.equals(ticket));
    }
}
