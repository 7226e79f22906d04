package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Imports;
import gavel.client.Times;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Instruction;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The orders that list and cancel auctions. */
final class AuctionOrders {
    private static final String REASON = "Why, in one line. Everyone can read it.";

    private AuctionOrders() {}

    /** Only the names of a predecessor's auctions carry over, so any command with one may have been given there. */
    private static boolean isInherited(Client client, String name) {
        return client.cluster().roster().epoch() > 1
                && Futures.await(client.reader().isInheritedName(name));
    }

    abstract static class Offering extends Cancelling {
        record Listed(boolean changed, Digest auction, String name, long closeNs, int lots) {}

        @Parameters(
                paramLabel = "FILE",
                description = "CSV or xlsx, with columns lot and reserve, and optionally deposit, lowest and highest.")
        private Path file;

        @Option(names = "--name", required = true, paramLabel = "NAME", description = "The auction's name.")
        private String name;

        @Option(
                names = "--close",
                required = true,
                paramLabel = "TIME",
                description = "Such as '2027-03-01 11:00 Europe/Berlin', 2027-03-01T11:00+01:00, or +10m from now.")
        private String close;

        /** Runs once the file and the time have passed every check. */
        abstract void makeWay(Client client, Listing listing, List<Money> reserves, boolean fromNow);

        /** The open auctions that an earlier attempt at this command may have tried to cancel. */
        abstract List<Digest> mayHaveCancelled(Client client, String name);

        /** Why it is listed again, if it is. */
        abstract Optional<String> reason();

        final ListingNotes notes() {
            return new ListingNotes(salts(), key());
        }

        /** Beside the file, since whoever can read there has the reserves anyway. */
        final Path salts() {
            return file.resolveSibling(".gavel-salts");
        }

        /** As a date, once the validators' clocks have been read. */
        final String close() {
            return close;
        }

        /**
         * For a refusal that depends on the time or on the ledger. An earlier attempt may have passed that check and still
         * be on its way, and a refusal that the ledger has not seen would not end it.
         */
        final IllegalArgumentException refusal(Client client, String why) {
            List<Digest> cancellations = mayHaveCancelled(client, name);
            try {
                for (Digest auction : cancellations) {
                    var _ = Futures.await(client.exchange(key()).drop(Instruction.Drop.cancellations(auction)));
                }
                var _ = Futures.await(client.exchange(key()).drop(Instruction.Drop.listings(name)));
            } catch (ClusterException e) {
                throw new Failure(
                        Exit.UNAVAILABLE,
                        why + ". An earlier attempt, if there was one, may still take effect: " + e.getMessage());
            }
            return new IllegalArgumentException(
                    mayHaveCancelled(client, name).containsAll(cancellations)
                            ? why
                            : why
                                    + ". But it has ended just now, perhaps by an earlier attempt: see 'gavel auction list'");
        }

        @Override
        protected final Exit run(Client client) {
            List<Imports.Offered> lots = rows(Imports.LOTS, file);
            Instant now = Times.instant(Futures.await(client.reader().clockNs()));
            Instant closeAt = CloseTime.parse(close, now);
            boolean fromNow = CloseTime.countsFromNow(close);
            close = closeAt.toString();
            Listing listing = new Listing(
                    name,
                    Times.toNs(closeAt),
                    lots.stream().map(Imports.Offered::lot).toList());
            if (!closeAt.isAfter(now)) {
                throw refusal(
                        client,
                        "the close at %s has passed: the validators' clocks say %s"
                                .formatted(Words.time(listing.closeNs()), Words.time(Times.toNs(now))));
            }
            List<Money> reserves = lots.stream().map(Imports.Offered::reserve).toList();
            makeWay(client, listing, reserves, fromNow);
            boolean changed = logged(() -> client.exchange(key()).list(listing, reserves, salts()));
            Digest id = listing.id(client.cluster());
            if (changed) {
                notes().keep(id, reason(), reserves);
            }
            print(
                    new Listed(changed, id, name, listing.closeNs(), lots.size()),
                    out -> out.printf(
                            changed
                                    ? "Listed %s: %s with sealed reserves, close at %s.%nid %s%n"
                                    : "%s was listed already, with these reserves: %s, close at %s.%nid %s%n",
                            name,
                            Words.count(lots.size(), "lot"),
                            Words.time(listing.closeNs()),
                            id));
            nameValidatorsWithoutIt(client);
            return Exit.OK;
        }
    }

    @Command(
            name = "list",
            description = "List an auction. The reserves are sealed on this machine.",
            footer = "  gavel exchange list lots.xlsx --name 2027-03-01 --close '2027-03-01 11:00 Europe/Berlin'")
    static final class ListLots extends Offering {
        /**
         * A close that counts from now would name another auction next time. A postponement knows its repeat in that form,
         * and not by a date, which differs from one attempt to the next.
         */
        @Override
        String howToRepeat() {
            return "Give the command again with --close " + close();
        }

        @Override
        void makeWay(Client client, Listing listing, List<Money> reserves, boolean fromNow) {}

        @Override
        List<Digest> mayHaveCancelled(Client client, String name) {
            return List.of();
        }

        @Override
        Optional<String> reason() {
            return Optional.empty();
        }
    }

    @Command(
            name = "postpone",
            description = "Cancel an auction and list it again with a new close. Traders then run 'gavel bid again'.",
            footer = "  gavel exchange postpone lots.xlsx --name 2027-03-01 --close 2027-03-01T13:00+01:00 "
                    + "--reason 'Grid fault'")
    static final class Postpone extends Offering {
        @Option(names = "--reason", required = true, paramLabel = "TEXT", description = REASON)
        private String reason;

        @Option(
                names = "--earlier",
                description = "Allow a close before the present one. Every bid is still cancelled.")
        private boolean earlier;

        @Option(
                names = "--id",
                paramLabel = "ID",
                description =
                        "The id of the auction to postpone. It is needed if the command could be for an earlier one.")
        private @Nullable String meant;

        @Override
        void makeWay(Client client, Listing listing, List<Money> reserves, boolean fromNow) {
            List<AuctionInfo> all = Futures.await(client.reader().auctions());
            AuctionInfo old = Futures.await(client.reader().auction(listing.name()));
            if (!old.name().equals(listing.name())) {
                throw new IllegalArgumentException("nothing was changed: that is an id, so give --name %s --id %s"
                        .formatted(old.name(), old.id()));
            }
            Digest id = listing.id(client.cluster());
            if (all.stream()
                    .anyMatch(auction -> auction.hasEnded() && auction.id().equals(id))) {
                throw refusal(client, "these lots were listed with this close before: choose another close");
            }
            if (!old.id().equals(id)) {
                refuseUnlessMeant(client, all, old, listing);
                if (fromNow) {
                    refuseARepeat(client, listing, reserves);
                }
                Digest words = notes().postponement(listing, fromNow, reserves, reason);
                if (meant == null && !notes().aimOf(words).orElse(old.id()).equals(old.id())) {
                    throw refusal(client, couldBeARepeat("that was given here for an earlier " + old.name(), old));
                }
                if (!earlier && !old.hasEnded() && listing.closeNs() < old.closeNs()) {
                    throw refusal(
                            client,
                            ("nothing was changed: %s is earlier than the present close at %s. If you mean to cancel"
                                            + " every bid and close sooner, add --earlier")
                                    .formatted(Words.time(listing.closeNs()), Words.time(old.closeNs())));
                }
                AddedLots.objection(client, all, old, listing.lots().size()).ifPresent(why -> {
                    throw refusal(client, why);
                });
                notes().keepAim(words, old.id());
                if (cancel(client, old, reason)) {
                    note("Cancelled the auction that was to close at " + Words.time(old.closeNs()) + ".");
                } else if (fromNow) {
                    // What was read above may have come from validators that heard no quorum.
                    refuseARepeat(client, listing, reserves);
                }
            }
        }

        @Override
        Optional<String> reason() {
            return Optional.of(reason);
        }

        @Override
        List<Digest> mayHaveCancelled(Client client, String name) {
            return Futures.await(client.reader().auctions()).stream()
                    .filter(auction -> auction.name().equals(name) && !auction.hasEnded())
                    .map(AuctionInfo::id)
                    .toList();
        }

        private void refuseUnlessMeant(Client client, List<AuctionInfo> all, AuctionInfo old, Listing listing) {
            if (meant == null) {
                // No attempt at this command can have passed this check, so there is none to end.
                if (isInherited(client, old.name())) {
                    throw new IllegalArgumentException(couldBeARepeat("from before the handover", old));
                }
                earlierMeaning(client, all, listing)
                        .map(first -> "for the %s whose close was set for %s"
                                .formatted(first.name(), Words.time(first.closeNs())))
                        .ifPresent(which -> {
                            throw refusal(client, couldBeARepeat(which, old));
                        });
            } else if (!meant.equals(old.id().toString())) {
                throw refusal(
                        client,
                        "nothing was changed: that id is not the latest auction of this name, so this command may have"
                                + " taken effect already. " + advice(old));
            }
        }

        private static String couldBeARepeat(String which, AuctionInfo old) {
            return "nothing was changed: this command could be a repeat of one %s. %s".formatted(which, advice(old));
        }

        private static String advice(AuctionInfo old) {
            return "To postpone the %s whose close is set for %s, give --id %s"
                    .formatted(old.name(), Words.time(old.closeNs()), old.id());
        }

        /** An earlier auction that this command may have failed to postpone: it was held, or was only cancelled. */
        private Optional<AuctionInfo> earlierMeaning(Client client, List<AuctionInfo> all, Listing listing) {
            List<AuctionInfo> namesakes = namesakes(all, listing);
            for (int at = namesakes.size() - 1; at > 0; at--) {
                AuctionInfo before = namesakes.get(at - 1);
                AuctionInfo next = namesakes.get(at);
                if (before.reason().isEmpty()
                        || (before.reason().equals(reason())
                                && !notes().of(next.id())
                                        .map(note -> note.reason().equals(reason()))
                                        .orElseGet(() -> hasLots(client, next, listing)))) {
                    return Optional.of(before);
                }
            }
            return Optional.empty();
        }

        private static List<AuctionInfo> namesakes(List<AuctionInfo> all, Listing listing) {
            return all.stream()
                    .filter(auction -> auction.name().equals(listing.name()))
                    .toList();
        }

        private static boolean hasLots(Client client, AuctionInfo auction, Listing listing) {
            return new Listing(listing.name(), auction.closeNs(), listing.lots())
                    .id(client.cluster())
                    .equals(auction.id());
        }

        /** Not a success: whoever does mean a second postponement must not think that it happened. */
        private void refuseARepeat(Client client, Listing listing, List<Money> reserves) {
            List<AuctionInfo> namesakes =
                    namesakes(Futures.await(client.reader().auctions()), listing);
            for (int at = namesakes.size() - 1; at > 0; at--) {
                if (mayHaveListed(client, namesakes.get(at - 1), namesakes.get(at), listing, reserves)) {
                    AuctionInfo latest = namesakes.getLast();
                    throw refusal(
                            client,
                            ("nothing was changed: %s was already postponed, by what may be this same command, and %s."
                                            + " To postpone it again, give a --close with a date")
                                    .formatted(
                                            latest.name(),
                                            latest.hasEnded()
                                                    ? "has ended since"
                                                    : "closes at " + Words.time(latest.closeNs())));
                }
            }
        }

        /**
         * Whether this command, given before, may have put {@code made} in the place of {@code before}. If that one was
         * cancelled already, the ledger has another reason than the command's. A salt without a note shows nothing, since
         * another machine may have finished what this one began.
         */
        private boolean mayHaveListed(
                Client client, AuctionInfo before, AuctionInfo made, Listing listing, List<Money> reserves) {
            if (before.reason().isEmpty() || !hasLots(client, made, listing)) {
                return false;
            }
            ListingNotes notes = notes();
            return notes.of(made.id())
                    .map(note ->
                            (note.reason().equals(reason()) || before.reason().equals(reason()))
                                    && note.reserves().equals(notes.digest(made.id(), reserves)))
                    .orElse(true);
        }
    }

    @Command(
            name = "cancel",
            description =
                    "Cancel an auction before its close entry. No bid is opened, and every deposit is free again.",
            footer = "  gavel exchange cancel 2027-03-01 --reason 'Grid fault'")
    static final class Cancel extends Cancelling {
        @Parameters(paramLabel = "AUCTION", description = "Its name or id.")
        private String name;

        @Option(names = "--reason", required = true, paramLabel = "TEXT", description = REASON)
        private String reason;

        @Override
        protected Exit run(Client client) {
            AuctionInfo auction;
            try {
                auction = Futures.await(client.reader().auction(name));
            } catch (ClusterException e) {
                if (e.isRefusal()) {
                    throw e;
                }
                return runUnseen(client, e);
            }
            if (!auction.hasEnded() && !auction.id().toString().equals(name)) {
                refuseARepeatForANamesake(client, auction);
            }
            return conclude(client, cancel(client, auction, reason), auction.name());
        }

        /** A validator that has restarted in an outage tells of no auction, but takes a cancellation. */
        private Exit runUnseen(Client client, ClusterException unanswered) {
            if (!name.matches("[0-9a-f]{64}")) {
                throw new ClusterException(
                        false,
                        unanswered.getMessage() + ". To cancel it all the same, give its id in place of its name");
            }
            return conclude(client, cancelUnseen(client, Digest.fromHex(name), reason), name);
        }

        private Exit conclude(Client client, boolean changed, String auction) {
            Exit exit = report(
                    changed,
                    "Cancelled " + auction + ". Every deposit is free again.",
                    auction + " was cancelled already.");
            nameValidatorsWithoutIt(client);
            return exit;
        }

        /**
         * An earlier auction of this name that was held, or was cancelled for this reason, may be the one that these words
         * were first given for. One that was cancelled for another reason is this one, postponed.
         */
        private void refuseARepeatForANamesake(Client client, AuctionInfo auction) {
            Futures.await(client.reader().auctions()).reversed().stream()
                    .filter(other -> other.name().equals(name) && other.hasEnded())
                    .filter(other -> other.reason().map(reason::equals).orElse(true))
                    .findFirst()
                    .map(earlier -> "whose close was set for " + Words.time(earlier.closeNs()))
                    .or(() -> Optional.of("before the handover").filter(_ -> isInherited(client, auction.name())))
                    .ifPresent(which -> {
                        throw new IllegalArgumentException(
                                ("nothing was cancelled: this command could be a repeat of one for the %s %s."
                                                + " To cancel the one that closes at %s, give its id in place of its name: %s")
                                        .formatted(name, which, Words.time(auction.closeNs()), auction.id()));
                    });
        }
    }
}
