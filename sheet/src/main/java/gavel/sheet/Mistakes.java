package gavel.sheet;

import java.util.List;
import java.util.stream.Collectors;

/** All that is wrong with some input, found before any of it was acted on. */
public final class Mistakes extends IllegalArgumentException {
    private static final long serialVersionUID = 1;
    private static final int SHOWN = 20;

    private final transient List<String> all;

    private Mistakes(String heading, List<String> all) {
        super(describe(heading, all));
        this.all = List.copyOf(all);
    }

    public static void throwIfAny(String heading, List<String> mistakes) {
        if (!mistakes.isEmpty()) {
            throw new Mistakes(heading, mistakes);
        }
    }

    public List<String> all() {
        return all;
    }

    public static String describe(String heading, List<String> all) {
        if (all.size() == 1) {
            return heading + ": " + all.getFirst();
        }
        String more = all.size() > SHOWN ? "\n  and " + (all.size() - SHOWN) + " more" : "";
        return all.stream().limit(SHOWN).collect(Collectors.joining("\n  ", heading + ":\n  ", more));
    }
}
