package gavel.core.recovery;

import gavel.core.host.Self;
import gavel.core.host.Store;
import gavel.core.host.Table;
import gavel.core.message.Boot;
import gavel.protocol.quorum.Checks;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The latest boot known of each validator in this shard, with its signature, so that no liar can invent one. */
final class BootTable {
    private static final Table<Boot> BOOTS = new Table<>("boot", Boot.class);

    private final Self self;
    private final Whereabouts whereabouts;
    private final Map<Integer, Boot> latest = new TreeMap<>();

    BootTable(Self self, Whereabouts whereabouts) {
        this.self = self;
        this.whereabouts = whereabouts;
        BOOTS.scan(self.store(), this::remember);
    }

    static boolean holds(Store store, int validator) {
        return BOOTS.get(store, validator).isPresent();
    }

    List<Boot> all() {
        return List.copyOf(latest.values());
    }

    Optional<Boot> of(int validator) {
        return Optional.ofNullable(latest.get(validator));
    }

    /** Takes and stores those that are news and are signed. Of two with one number, the first stays. */
    void learn(List<Boot> offered) {
        List<Boot> news = offered.stream()
                .limit(self.cluster().size())
                .filter(this::isNews)
                .toList();
        Checks checks = new Checks(self.cluster());
        List<BooleanSupplier> verdicts = news.stream()
                .map(boot -> boot.check(whereabouts.moves().cluster(), self.shard(), checks))
                .toList();
        for (int i = 0; i < news.size(); i++) {
            Boot boot = news.get(i);
            if (verdicts.get(i).getAsBoolean() && isNews(boot)) {
                whereabouts.learn(boot.move().stream().toList());
                remember(boot);
                BOOTS.put(self.store(), boot, boot.validator());
            }
        }
    }

    private boolean isNews(Boot boot) {
        return self.cluster().has(boot.validator())
                && boot.number() > of(boot.validator()).map(Boot::number).orElse(0);
    }

    private void remember(Boot boot) {
        latest.put(boot.validator(), boot);
        // Its votes must never take the number of another start of its own validator.
        if (boot.validator() != self.validator() || !self.active()) {
            self.learnBoot(boot.validator(), boot.number());
        }
    }
}
