package gavel.cli.exchange;

import gavel.cli.CapacityFiles;
import gavel.cli.ClusterAction;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Exchange;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.exchange.Imports;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.file.KeyFile;
import gavel.protocol.file.Presence;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import gavel.sheet.Sheet;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import me.tongfei.progressbar.ProgressBar;
import picocli.CommandLine.Option;

/** A command that needs one of the exchange's keys. */
abstract class ExchangeAction extends ClusterAction {
    /** The result of an order. Unless {@code changed}, an earlier order had already done it. */
    record Done(boolean changed, String message) {}

    @Option(
            names = "--key",
            paramLabel = "FILE",
            defaultValue = "${env:GAVEL_EXCHANGE_KEY:-exchange.key}",
            description = "One of the exchange's key files. Default: GAVEL_EXCHANGE_KEY, or else exchange.key.")
    private Path keyFile;

    final SigningKey key() {
        return KeyFile.read(keyFile);
    }

    final Exchange exchange(Client client) {
        return client.exchange(key()).keepingOrdersIn(unconfirmed());
    }

    final Path keyFile() {
        return keyFile;
    }

    /** The folder for what this machine has given, and has not seen decided. */
    final Path unconfirmed() {
        return besideKey(".gavel-unconfirmed");
    }

    final Path besideKey(String name) {
        return keyFile.resolveSibling(name);
    }

    /** Empty for a document of capacity, which can be read only with the auction's name. */
    final Optional<List<Imports.NewOffer>> tableOfOffers(Path file) {
        return Sheet.isXml(content(file)) ? Optional.empty() : Optional.of(rows(Imports.OFFERS, file));
    }

    final CapacityFiles.Read capacityDocument(Client client, Path file, String auction) {
        return new CapacityFiles(keyFile(), client.cluster().id(), this::note).read(file, content(file), auction);
    }

    /** Gives one order, and prints {@code done}, or {@code repeated} if it changed nothing. */
    final Exit order(Client client, Instruction instruction, String done, String repeated) {
        return report(logged(() -> exchange(client).order(instruction)), done, repeated);
    }

    /** A cluster that has handed over still answers, but what it says is no longer the present. */
    final void requirePresent(Reader reader) {
        requireCurrent(Futures.await(reader.successor()));
    }

    final void tell(String line) {
        note(line);
    }

    final void show(Object result, Consumer<PrintWriter> text) {
        print(result, text);
    }

    final List<Cluster> predecessors() {
        return earlierClusters();
    }

    /**
     * Reads what only the exchange may. It is empty if the key is missing or may not read, since {@code send} can do without one.
     */
    final <T> Optional<T> withKey(Client client, Function<Exchange, CompletableFuture<T>> read) {
        try {
            return Presence.exists(keyFile)
                    ? Optional.of(Futures.await(read.apply(client.exchange(key()))))
                    : Optional.empty();
        } catch (ClusterException e) {
            if (!e.isRefusal()) {
                throw e;
            }
            return Optional.empty();
        }
    }

    final Exit report(boolean changed, String done, String repeated) {
        Done result = new Done(changed, changed ? done : repeated);
        print(result, out -> out.println(result.message()));
        return Exit.OK;
    }

    String howToRepeat() {
        return "Give the very same command again";
    }

    /** Waits for an order's outcome, and says whether it changed anything. A refusal ends the command. */
    final boolean logged(Supplier<CompletableFuture<Outcome>> order) {
        return changed(outcome(order));
    }

    final Outcome outcome(Supplier<CompletableFuture<Outcome>> order) {
        Outcome outcome;
        try (ProgressBar bar = progress("Signing and logging", 2)) {
            CompletableFuture<Outcome> sent = order.get();
            bar.step();
            outcome = Futures.await(sent);
            bar.step();
        } catch (ClusterException e) {
            if (!e.isRefusal()) {
                note("The order may still take effect. " + howToRepeat() + ": it cannot act twice.");
            }
            throw e;
        }
        return outcome;
    }

    /**
     * Comes before a refusal that depends on the time or on the ledger. An earlier attempt may have passed that check and still
     * be on its way, and a refusal that the ledger has not seen would not end it.
     */
    final void endEarlierAttempts(Client client, String why, Supplier<Stream<Instruction.Drop>> drops) {
        try {
            drops.get().forEachOrdered(drop -> Futures.await(exchange(client).order(drop)));
        } catch (ClusterException e) {
            throw new Failure(
                    Exit.UNAVAILABLE,
                    why + ". An earlier attempt, if there was one, may still take effect: " + e.getMessage());
        }
    }

    static boolean changed(Outcome outcome) {
        if (outcome instanceof Outcome.Refused refused) {
            throw new Failure(Exit.FAILED, "refused, and nothing changed: " + refused.explanation());
        }
        return !outcome.isRepeat();
    }
}
