package gavel.core.roll;

import gavel.protocol.bid.Entries;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.roll.Asker;
import gavel.protocol.roll.Cursor;
import gavel.protocol.roll.EntryChain;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.Own;
import gavel.protocol.roll.RollQuestion;
import gavel.protocol.roll.Schedule;
import gavel.wire.Digest;
import gavel.wire.MerkleTree;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** One process's answer to each asker of a call, and the tree over them. It never changes, so any thread may read it. */
final class Roll {
    private final Schedule schedule;
    private final Map<Digest, Chains> chains;
    private final List<Optional<Own>> answers;
    private final MerkleTree tree;
    private final Digest statement;

    /** @param ledgerSays for each asker, all but its chains */
    Roll(
            Schedule schedule,
            List<Asker> askers,
            List<Optional<Own>> ledgerSays,
            Map<Digest, Chains> chains,
            Heights heights) {
        this.schedule = schedule;
        this.chains = chains;
        this.answers = new ArrayList<>(askers.size());

        Map<Digest, Chains.Reach> reaches = new HashMap<>();
        Function<Own.Holding, List<EntryChain>> chainsUpToHeights = holding -> reaches.computeIfAbsent(
                        holding.cursor().auction(), auction -> chainsOf(holding).upTo(heights.in(auction)))
                .of(holding.keys().all());
        List<Digest> leaves = new ArrayList<>(askers.size());
        for (int i = 0; i < askers.size(); i++) {
            answers.add(ledgerSays.get(i).map(own -> own.with(chainsUpToHeights)));
            leaves.add(askers.get(i).leaf(answers.getLast()));
        }
        this.tree = MerkleTree.of(leaves);
        this.statement = schedule.statement(tree.root());
    }

    Digest statement() {
        return statement;
    }

    Extract extract(int asker, RollQuestion question, long serial, Certificate certificate, LongConsumer room) {
        Optional<Own> own = answers.get(asker);
        List<Own.Holding> holdings = own.map(Own::holdings).orElse(List.of());
        List<Own.Holding> wanted = question.wanted(holdings);
        room.accept(wanted.stream().mapToLong(question::lacks).sum() * Entries.SIZE);
        List<Entries> news = holdings.stream()
                .map(holding -> wanted.contains(holding)
                        ? news(holding, question.known(holding.cursor().auction()))
                        : Entries.NONE)
                .toList();
        return new Extract(serial, schedule, own, news, tree.path(asker), certificate);
    }

    private Entries news(Own.Holding holding, Cursor known) {
        ByteBuffer news = ByteBuffer.allocate(Math.toIntExact(holding.cursor().beyond(known) * Entries.SIZE));
        for (EntryChain chain : holding.cursor().chains()) {
            int count = known.at(chain).count();
            if (count < chain.count()) {
                chainsOf(holding)
                        .read(holding.keys().all().get(chain.key()), chain, count)
                        .forEach(entry -> news.put(entry.bytes()));
            }
        }
        return new Entries(news.array());
    }

    private Chains chainsOf(Own.Holding holding) {
        return Objects.requireNonNull(chains.get(holding.cursor().auction()));
    }
}
