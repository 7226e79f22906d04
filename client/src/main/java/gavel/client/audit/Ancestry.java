package gavel.client.audit;

import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Ended;
import gavel.protocol.log.Block;
import gavel.wire.Digest;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Holds against earlier audits all that an export has on a quorum's word: its first checkpoint, the results of other
 * auctions that moved money in its stretch of the log, and accounts inherited from an earlier cluster.
 */
final class Ancestry {
    private final Stretch log;
    private final AuditChain chain;
    private final Set<Digest> mayTrust;
    private final Findings findings;

    /** The last checkpoint between the export's start and its end. Only that one is named, since no other is enough. */
    private final Optional<Digest> latest;

    private final Set<String> gaps = new LinkedHashSet<>();
    private final Set<Digest> trusted = new LinkedHashSet<>();

    /** What contradicts an earlier audit is a finding, and what none has covered is a gap. */
    Ancestry(Stretch log, AuditChain chain, Set<Digest> mayTrust, Findings findings) {
        this.log = log;
        this.chain = chain;
        this.mayTrust = mayTrust;
        this.findings = findings;
        List<Block> blocks = log.history().blocks();
        this.latest = Optional.ofNullable(
                        log.checkpoints().lowerEntry(blocks.getLast().height()))
                .map(entry -> entry.getValue().statement());
        log.history().base().ifPresent(base -> checkStart(base.checkpoint()));
        log.inherited().ifPresent(this::checkInherited);
        blocks.subList(0, blocks.size() - 1).forEach(this::checkEarlier);
        checkOwn(blocks.getLast());
    }

    List<String> gaps() {
        return List.copyOf(gaps);
    }

    List<Digest> trusted() {
        return List.copyOf(trusted);
    }

    AuditChain.Link link(String name) {
        Block last = log.history().blocks().getLast();
        return new AuditChain.Link(name, last.height(), digest(last), log.end().map(Checkpoint::statement), trusted());
    }

    private void checkInherited(Checkpoint last) {
        chain.at(AuditChain.Link.HANDOVER)
                .ifPresentOrElse(
                        handover -> follow(
                                handover,
                                handover.checkpoint().equals(Optional.of(last.statement())),
                                "the inherited state"),
                        () -> trust(
                                last,
                                "with which the previous cluster handed over, and which 'gavel audit handover' would prove"));
    }

    private void checkStart(Checkpoint start) {
        Optional<AuditChain.Link> earlier = chain.at(start.height());
        if (earlier.isPresent()) {
            follow(
                    earlier.get(),
                    earlier.get().checkpoint().equals(Optional.of(start.statement())),
                    "the first checkpoint");
        } else {
            trust(
                    start,
                    settledAt(start.height())
                            .map(ended -> "which the audit of " + ended.name() + " would prove")
                            .orElse("which follows no settlement"));
        }
    }

    /** An auction that is audited again must not rest on its own earlier audit. */
    private void checkOwn(Block block) {
        chain.at(block.height())
                .filter(earlier -> !earlier.block().equals(digest(block)))
                .ifPresent(earlier -> follow(earlier, false, "block " + block.height()));
    }

    /** The rest of the log depends on nothing before a checkpoint, so one that is proved or trusted closes all gaps. */
    private void checkEarlier(Block block) {
        Optional<Digest> after =
                Optional.ofNullable(log.checkpoints().get(block.height())).map(Checkpoint::statement);
        Optional<AuditChain.Link> earlier = chain.at(block.height());
        if (earlier.isPresent()) {
            follow(
                    earlier.get(),
                    earlier.get().block().equals(digest(block))
                            && earlier.get().checkpoint().equals(after),
                    "block " + block.height());
            after.ifPresent(_ -> gaps.clear());
        } else if (after.filter(this::mayTrust).isPresent()) {
            trusted.add(after.get());
            gaps.clear();
        } else {
            settledAt(block.height())
                    .ifPresent(other ->
                            gaps.add("the result of %s (%s), which moved money first and needs its own audit%s"
                                    .formatted(
                                            other.name(),
                                            other.id(),
                                            after.filter(it -> latest.equals(Optional.of(it)))
                                                    .map(it -> ", or trust in checkpoint " + it
                                                            + ", which covers all up to it")
                                                    .orElse(""))));
        }
    }

    private void follow(AuditChain.Link earlier, boolean agrees, String what) {
        trusted.addAll(earlier.trusted());
        if (!agrees) {
            findings.add(Finding.of(
                    Finding.Kind.CHAIN,
                    what + " is signed by a quorum, and is not what the audit of " + RowList.printable(earlier.name())
                            + " found there"));
        }
    }

    private void trust(Checkpoint checkpoint, String which) {
        if (mayTrust(checkpoint.statement())) {
            trusted.add(checkpoint.statement());
        } else {
            String name = latest.isEmpty() ? "of checkpoint " + checkpoint.statement() : "that it starts from";
            gaps.add("the balances and keys " + name + ", " + which);
        }
    }

    private boolean mayTrust(Digest checkpoint) {
        return mayTrust.contains(checkpoint)
                || chain.links().stream().anyMatch(link -> link.trusted().contains(checkpoint));
    }

    private static Digest digest(Block block) {
        return block.commit().header().digest();
    }

    private Optional<Ended> settledAt(long height) {
        return Optional.ofNullable(log.settlements().get(height));
    }
}
