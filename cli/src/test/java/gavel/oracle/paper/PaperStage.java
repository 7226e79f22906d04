package gavel.oracle.paper;

import gavel.oracle.history.Played;
import gavel.oracle.history.Stage;
import gavel.oracle.history.Step;
import gavel.oracle.play.Performance;
import gavel.oracle.time.Rewriter;
import java.lang.reflect.Constructor;
import java.util.List;
import java.util.regex.Pattern;

/** Plays histories in simulated time: the real commands and library, on real folders, against the real ledger and tally.  */
public final class PaperStage implements Stage {
    private static final Pattern REWRITTEN = Pattern.compile("gavel\\.(?!oracle\\.(history|time)\\.).*");

    private PaperStage() {}

    /** It loads the product again, which takes seconds, so keep it. */
    public static Stage load() {
        try {
            Constructor<?> constructor = new Rewriter(REWRITTEN.asMatchPredicate(), ClientStandIns.class)
                    .loadClass(PaperStage.class.getName())
                    .getDeclaredConstructor();
            constructor.setAccessible(true);
            return (Stage) constructor.newInstance();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the product could not be loaded again", e);
        }
    }

    @Override
    public List<Played> play(List<Step> history) {
        return Performance.play(new PaperGround(), history);
    }
}
