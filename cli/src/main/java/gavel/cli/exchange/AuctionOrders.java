package gavel.cli.exchange;

import gavel.cli.CapacityFiles;
import gavel.cli.Exit;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Exchange;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.clock.Times;
import gavel.client.exchange.Imports;
import gavel.client.iec.CapacityDocument;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.market.Capacity;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.Disclosure;
import gavel.protocol.market.MarketRules;
import gavel.protocol.market.Ties;
import gavel.sheet.Sheet;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The orders that list and cancel auctions. */
final class AuctionOrders {
    private static final String REASON = "Why, in one line. Everyone can read it.";

    private AuctionOrders() {}

    abstract static class Offering extends Cancelling {
        record Listed(boolean changed, Digest auction, String name, long closeNs, int lots, int withoutReserve) {}

        @Parameters(
                paramLabel = "FILE",
                description = {
                    "CSV or xlsx, with columns lot and reserve, and optionally deposit, lowest and highest.",
                    "A lot with a quantity is sold by the MW. It may have minutes, delivery_start, border and eic.",
                    "Or an IEC 62325-451-3 document of offered capacity."
                })
        private Path file;

        @Option(
                names = "--terms",
                paramLabel = "FILE",
                description =
                        "For a document: CSV or xlsx, with columns border and reserve, and optionally deposit, lowest and highest.")
        private Optional<Path> terms = Optional.empty();

        @Option(names = "--name", required = true, paramLabel = "NAME", description = "The auction's name.")
        private String name;

        @Option(
                names = "--close",
                required = true,
                paramLabel = "TIME",
                description = "Such as '2027-03-01 11:00 Europe/Berlin', 2027-03-01T11:00+01:00, or +10m from now.")
        private String close;

        @Option(
                names = "--ties",
                paramLabel = "RULE",
                description =
                        "How bids at a divisible lot's price share what is left: earliest (the default) or equal.")
        private Optional<Ties> ties = Optional.empty();

        @Option(
                names = "--collateral",
                paramLabel = "KIND",
                description = "What covers a bid: its deposit (the default), or the account's funds as a limit.")
        private Optional<Collateral> collateral = Optional.empty();

        @Option(
                names = "--disclosure",
                paramLabel = "KIND",
                description =
                        "Who reads a bid after the close: public (the default) for anyone, or confidential for its owner, the exchange and auditors.")
        private Optional<Disclosure> disclosure = Optional.empty();

        @Option(
                names = "--allow",
                paramLabel = "SLIP",
                split = ",",
                description =
                        "List a delivery that starts before the close (past), or that another auction has offered (resale).")
        private Set<DeliverySlips.Kind> allowed = Set.of();

        /** For the calendar, which may have been paused since it looked at the auctions. */
        @Option(names = "--new-name", hidden = true)
        private boolean needsNewName;

        /** The rules where the options say nothing. */
        abstract MarketRules usualRules(Client client, String name);

        /** Those of the file's lots that are to be listed. */
        List<Imports.Offered> forSale(Client client, Reader reader, String name, List<Imports.Offered> lots) {
            return lots;
        }

        /** Throws if the document may be older than what it would replace. */
        void requireNewer(Client client, String name, CapacityFiles.Read document) {}

        /** A document's terms where the option gives none. */
        abstract List<CapacityDocument.Terms> usualTerms();

        /** Runs once the file and the time have passed every check. */
        abstract void makeWay(Client client, Listing listing);

        /** The open auction that an earlier attempt at this command may have tried to cancel. */
        abstract Optional<Digest> mayHaveCancelled(Client client, String name);

        /** As a date, once the validators' clocks have been read. */
        final String close() {
            return close;
        }

        /** For a refusal that depends on the time or on the ledger. */
        final IllegalArgumentException refusal(Client client, String why) {
            List<Digest> cancelled = new ArrayList<>();
            endEarlierAttempts(client, why, () -> {
                mayHaveCancelled(client, name).ifPresent(cancelled::add);
                return Stream.concat(
                        cancelled.stream().map(Instruction.Drop::cancellations),
                        Stream.of(Instruction.Drop.listings(name)));
            });
            return new IllegalArgumentException(
                    mayHaveCancelled(client, name).stream().toList().equals(cancelled)
                            ? why
                            : why
                                    + ". But it has ended just now, perhaps by an earlier attempt: see 'gavel auction list'");
        }

        @Override
        final Exit give(Client client) {
            List<Imports.Offered> rows = offered(client);
            Instant now = Times.instant(Futures.await(client.reader().clockNs()));
            Instant closeAt = CloseTime.parse(close, now);
            close = closeAt.toString();
            MarketRules usual = usualRules(client, name);
            Listing planned = new Listing(
                    name,
                    Times.toNs(closeAt),
                    new MarketRules(
                            ties.orElse(usual.ties()),
                            collateral.orElse(usual.collateral()),
                            disclosure.orElse(usual.disclosure())),
                    terms(forSale(client, reader(client), name, rows)));
            if (!closeAt.isAfter(now)) {
                throw refusal(
                        client,
                        "the close at %s has passed: the validators' clocks say %s"
                                .formatted(Words.time(planned.closeNs()), Words.time(Times.toNs(now))));
            }
            Futures.await(Exchange.requireNoWiderDisclosure(reader(client), planned));
            new DeliverySlips(reader(client), planned).objection(allowed).ifPresent(why -> {
                throw refusal(client, why);
            });
            makeWay(client, planned);
            // Until the cancellation, a change of lots could still be logged.
            List<Imports.Offered> lots = forSale(client, client.reader(), name, rows);
            if (lots.size() < rows.size()) {
                note("Leaving out %s that you have withdrawn. To offer those again, postpone with --relist."
                        .formatted(Words.count(rows.size() - lots.size(), "lot")));
            }
            Set<Imports.Offered> inFile = Set.copyOf(rows);
            long amended = lots.stream().filter(lot -> !inFile.contains(lot)).count();
            if (amended > 0) {
                note("Keeping your amendments of %s. To offer the file's MW, postpone with --relist."
                        .formatted(Words.count(amended, "lot")));
            }
            Listing listing = new Listing(name, planned.closeNs(), planned.market(), terms(lots));
            List<Money> reserves = lots.stream().map(Imports.Offered::reserve).toList();
            // Beside the file, since whoever can read there has the reserves anyway.
            Path salts = file.resolveSibling(".gavel-salts");
            boolean changed = logged(() -> client.exchange(key()).list(listing, reserves, salts, needsNewName));
            Digest id = listing.id(client.cluster());
            int withoutReserve = Collections.frequency(reserves, Money.ZERO);
            print(
                    new Listed(changed, id, name, listing.closeNs(), lots.size(), withoutReserve),
                    out -> out.printf(
                            changed
                                    ? "Listed %s: %s with sealed reserves%s, close at %s.%nid %s%n"
                                    : "%s was listed already, with these reserves: %s%s, close at %s.%nid %s%n",
                            name,
                            Words.count(lots.size(), "lot"),
                            withoutReserve == 0 ? "" : " (%,d of them with no reserve)".formatted(withoutReserve),
                            Words.time(listing.closeNs()),
                            id));
            Words.market(listing, Capacity.AS_LISTED).ifPresent(this::note);
            nameValidatorsWithoutIt(client);
            return Exit.OK;
        }

        private List<Imports.Offered> offered(Client client) {
            if (Sheet.isXml(content(file))) {
                List<CapacityDocument.Terms> rows =
                        terms.map(path -> rows(CapacityDocument.TERMS, path)).orElseGet(this::usualTerms);
                CapacityFiles.Read read = capacityDocument(client, file, name);
                requireNewer(client, name, read);
                CapacityDocument document = read.document();
                document.unmatched(rows)
                        .forEach(border -> note("The terms' row for " + border + " matches no lot of the document."));
                return document.lots(rows);
            }
            if (terms.isPresent()) {
                throw new IllegalArgumentException(
                        "--terms is only for a document, and " + file + " has its own columns");
            }
            return rows(Imports.LOTS, file);
        }

        private static List<Listing.Lot> terms(List<Imports.Offered> lots) {
            return lots.stream().map(Imports.Offered::lot).toList();
        }
    }

    @Command(
            name = "list",
            description = "List an auction. The reserves are sealed on this machine.",
            footer = "  gavel exchange list lots.xlsx --name 2027-03-01 --close '2027-03-01 11:00 Europe/Berlin'")
    static final class ListLots extends Offering {
        /** A listing cannot be held, so it has no use for an answer that may be out of date. */
        @Override
        Reader reader(Client client) {
            return client.reader();
        }

        /** A close that counts from now would name another auction next time. */
        @Override
        String howToRepeat() {
            return "Give the command again with --close " + close();
        }

        @Override
        MarketRules usualRules(Client client, String name) {
            return MarketRules.DEFAULT;
        }

        @Override
        List<CapacityDocument.Terms> usualTerms() {
            return List.of();
        }

        @Override
        void makeWay(Client client, Listing listing) {}

        @Override
        Optional<Digest> mayHaveCancelled(Client client, String name) {
            return Optional.empty();
        }
    }

    @Command(
            name = "postpone",
            description = {
                "Cancel an auction and list it again with a new close. Traders then run 'gavel bid again'.",
                "It keeps its rules for ties and collateral, unless you give others."
            },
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
                names = "--relist",
                description =
                        "Offer the lots as the file has them, undoing withdrawals and amendments. Bids on withdrawn lots stay void.")
        private boolean relist;

        @Option(
                names = "--keep-amendments",
                description = "Offer the present MW of the lots that you have changed, whatever the file has.")
        private boolean keepsAmendments;

        @Option(
                names = "--id",
                paramLabel = "ID",
                description =
                        "The id of the auction to postpone. It is needed unless the name has had only one listing.")
        private @Nullable String meant;

        @Mixin
        private NewerOption newer;

        /** The option that keeps amendments says which is newer only of the lots that have one. */
        @Override
        void requireNewer(Client client, String name, CapacityFiles.Read document) {
            AuctionInfo latest = Futures.await(reader(client).auction(name));
            Listing listing = Futures.await(client.reader().listing(latest.id()));
            newer.objection(document, listing.lots(latest.capacity()))
                    .filter(_ -> !relist && !(keepsAmendments && document.follows(listing.lots())))
                    .ifPresent(why -> {
                        throw refusal(client, why);
                    });
        }

        /** A forgotten option must not change the market under traders who place their bids again. */
        @Override
        MarketRules usualRules(Client client, String name) {
            Digest latest = Futures.await(reader(client).auction(name)).id();
            return Futures.await(client.reader().listing(latest)).market();
        }

        /** The reserves are sealed, so they cannot be kept. */
        @Override
        List<CapacityDocument.Terms> usualTerms() {
            throw new IllegalArgumentException(
                    "nothing was changed: a document has no reserves or deposits, so give its --terms again");
        }

        @Override
        List<Imports.Offered> forSale(Client client, Reader reader, String name, List<Imports.Offered> lots) {
            if (relist && keepsAmendments) {
                throw new IllegalArgumentException("give either --relist or --keep-amendments");
            }
            LotChanges changes =
                    new LotChanges(reader, relist ? List.of() : listings(Futures.await(reader.auctions()), name));
            changes.disagreement(lots).filter(_ -> !keepsAmendments).ifPresent(why -> {
                throw refusal(
                        client,
                        "nothing was listed: %s. Add --keep-amendments if the file is older, or --relist if it is newer"
                                .formatted(why));
            });
            List<Imports.Offered> left =
                    lots.stream().flatMap(lot -> changes.applied(lot).stream()).toList();
            if (left.isEmpty() && !lots.isEmpty()) {
                throw new IllegalArgumentException(
                        "you have withdrawn every lot of the file. To offer them again, add --relist");
            }
            return left;
        }

        @Override
        void makeWay(Client client, Listing listing) {
            List<AuctionInfo> all = Futures.await(reader(client).auctions());
            AuctionInfo old = Futures.await(reader(client).auction(listing.name()));
            if (!old.name().equals(listing.name())) {
                throw new IllegalArgumentException("nothing was changed: that is an id, so give --name %s --id %s"
                        .formatted(old.name(), old.id()));
            }
            Digest id = listing.id(client.cluster());
            if (all.stream()
                    .anyMatch(auction -> auction.hasEnded() && auction.id().equals(id))) {
                throw refusal(client, "these lots were listed with this close before: choose another close");
            }
            if (old.id().equals(id)) {
                return;
            }
            refuseUnlessMeant(client, all, old);
            if (isInherited(client, old.name())) {
                throw refusal(
                        client,
                        ("nothing was changed: the name %s cannot be listed again, since an earlier cluster used it or"
                                        + " 'gavel exchange recall' has yet to rule that out. You can cancel %s, and list the lots under another name")
                                .formatted(old.name(), old.id()));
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
            if (cancel(client, old, exchange(client).cancel(old, reason, listing.closeNs()))) {
                note("Cancelled the auction that was to close at " + Words.time(old.closeNs()) + ".");
            }
        }

        @Override
        Optional<Digest> mayHaveCancelled(Client client, String name) {
            List<AuctionInfo> all = Futures.await(client.reader().auctions());
            return listings(all, name).stream()
                    .filter(auction -> !auction.hasEnded() && means(all, auction))
                    .map(AuctionInfo::id)
                    .findFirst();
        }

        /** A command's words name one listing for ever, so no repeat can cancel the auction that took its place. */
        private boolean means(List<AuctionInfo> all, AuctionInfo auction) {
            return meant == null
                    ? listings(all, auction.name()).stream()
                            .map(AuctionInfo::id)
                            .allMatch(auction.id()::equals)
                    : meant.equals(auction.id().toString());
        }

        /** Not a success: whoever does mean a second postponement must not think that it happened. */
        private void refuseUnlessMeant(Client client, List<AuctionInfo> all, AuctionInfo latest) {
            if (!means(all, latest)) {
                throw refusal(
                        client,
                        "nothing was changed: %s, so this command could be a repeat. The latest %s %s. To postpone that one, give --id %s"
                                .formatted(
                                        meant == null
                                                ? "this name has been listed more than once"
                                                : "that id is not the latest auction of this name",
                                        latest.name(),
                                        latest.hasEnded() ? "has ended" : "closes at " + Words.time(latest.closeNs()),
                                        latest.id()));
            }
        }

        private static List<AuctionInfo> listings(List<AuctionInfo> all, String name) {
            return all.stream().filter(auction -> auction.name().equals(name)).toList();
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
        Exit give(Client client) {
            AuctionInfo auction;
            try {
                auction = Futures.await(reader(client).auction(name));
            } catch (ClusterException e) {
                if (e.isRefusal()) {
                    throw e;
                }
                return runUnseen(client, e);
            }
            if (!auction.hasEnded() && !auction.id().toString().equals(name)) {
                refuseARepeatForANamesake(client, auction);
            }
            return conclude(
                    client, cancel(client, auction, exchange(client).cancel(auction.id(), reason)), auction.name());
        }

        /** Validators that are too few to say which auction has a name still take a cancellation. */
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
            Futures.await(reader(client).auctions()).reversed().stream()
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
