package gavel.oracle.history;

import java.util.List;

/** Plays a history on the product, with a new account and a new auction. */
public interface Stage {
    List<Played> play(List<Step> history);
}
