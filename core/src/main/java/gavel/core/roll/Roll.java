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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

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

        List<Digest> leaves = new ArrayList<>(askers.size());
        for (int i = 0; i < askers.size(); i++) {
            answers.add(ledgerSays
                    .get(i)
                    .map(own -> own.with(holding -> chainsOf(holding)
                            .upTo(
                                    heights.in(holding.cursor().auction()),
                                    holding.keys().all()))));
            leaves.add(askers.get(i).leaf(answers.getLast()));
        }
        this.tree = MerkleTree.of(leaves);
        this.statement = schedule.statement(tree.root());
    }

    Digest statement() {
        return statement;
    }

    Extract extract(int asker, RollQuestion question, long serial, Certificate certificate) {
        Optional<Own> own = answers.get(asker);
        List<Entries> news = own.map(Own::holdings).orElse(List.of()).stream()
                .map(holding -> question.wants(holding.cursor())
                        ? news(holding, question.known(holding.cursor().auction()))
                        : Entries.NONE)
                .toList();
        return new Extract(serial, schedule, own, news, tree.path(asker), certificate);
    }

    private Entries news(Own.Holding holding, Cursor known) {
        List<Entries> news = new ArrayList<>();
        for (EntryChain chain : holding.cursor().chains()) {
            int count = known.at(chain).count();
            if (count < chain.count()) {
                news.addAll(chainsOf(holding).read(holding.keys().all().get(chain.key()), chain, count));
            }
        }
        return Entries.concat(news);
    }

    private Chains chainsOf(Own.Holding holding) {
        return Objects.requireNonNull(chains.get(holding.cursor().auction()));
    }
}
