package gavel.client.audit;

import gavel.protocol.Money;
import gavel.protocol.tally.Page;
import gavel.protocol.tally.ProvedPage;
import gavel.protocol.tally.Result;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One shard's rows, as the validators published them or as the audit works them out. */
record RowList(Result result, List<ProvedPage> pages) {
    /** Whether these are all of the shard's pages under the signed result, each once. */
    boolean isSigned(Summary summary, int shard) {
        return !pages.isEmpty()
                && pages.getFirst().path().count() == pages.size()
                && IntStream.range(0, pages.size()).parallel().allMatch(leaf -> {
                    ProvedPage page = pages.get(leaf);
                    return page.page().shard() == shard && page.path().index() == leaf && page.isUnder(summary);
                });
    }

    /** Throws {@link Fault} at a page that makes no sense. */
    Stream<RevealedRow> rows() {
        return pages.stream().filter(page -> page.page().bulletin().isEmpty()).flatMap(page -> {
            int lot = page.page().lot();
            Fault.unless(
                    lot >= 0 && lot < result.lots().size(),
                    Finding.Kind.FILE,
                    "a page of rows is for lot number " + lot);
            return Fault.ifRefused(
                    Finding.Kind.FILE,
                    "a page of rows",
                    () -> page.rows(result.lots().get(lot)))
                    .stream();
        });
    }

    /** The rows of the set that this commit completes, if it does. They share its rank. */
    List<RevealedRow> committedBy(Digest commit) {
        return pages.stream()
                .flatMap(page -> page.page().rows().stream())
                .flatMap(row -> row.set().stream())
                .filter(set -> set.commit().equals(Optional.of(commit)))
                .findFirst()
                .map(set -> rows().filter(row -> row.rank().member().isPresent()
                                && row.rank().ofMember(0).equals(set.rank().ofMember(0)))
                        .toList())
                .orElse(List.of());
    }

    /** Names each slot and bulletin that is not here as {@code truth} has it. */
    void compare(RowList truth, Findings findings) {
        Map<Digest, RevealedRow> due = truth.rows()
                .collect(Collectors.toMap(RevealedRow::slot, row -> row, (first, _) -> first, HashMap::new));
        rows().forEach(row -> {
            RevealedRow right = due.remove(row.slot());
            if (right == null) {
                findings.add(Finding.about(
                        Finding.Kind.ADDED,
                        row.slot(),
                        describe(row) + " is a row that no entry in the cut accounts for"));
            } else if (!right.equals(row)) {
                findings.add(Finding.about(
                        Finding.Kind.CHANGED,
                        row.slot(),
                        describe(right) + " is published with " + differences(row, right)));
            }
        });
        due.values()
                .forEach(row -> findings.add(Finding.about(
                        Finding.Kind.DROPPED,
                        row.slot(),
                        describe(row) + " is in the cut, and missing from the rows")));
        Set<Page> published = bulletins().collect(Collectors.toSet());
        truth.bulletins()
                .filter(page -> !published.contains(page))
                .map(page ->
                        result.lots().get(page.lot() - result.lots().size()).lot())
                .distinct()
                .forEach(lot -> findings.add(Finding.of(
                        Finding.Kind.CHANGED,
                        "(" + printable(lot) + ") its public curve or winners are not those of its bids")));
    }

    private Stream<Page> bulletins() {
        return pages.stream()
                .map(ProvedPage::page)
                .filter(page -> page.bulletin().isPresent());
    }

    static String describe(RevealedRow row) {
        return "(" + (row.account().isEmpty() ? "no account" : printable(row.account())) + " on " + printable(row.lot())
                + ")";
    }

    /** A name from a damaged or forged file can hold anything, and findings go to terminals. */
    static String printable(String name) {
        return name.replaceAll("\\p{C}", "?");
    }

    private static String differences(RevealedRow published, RevealedRow right) {
        Map<String, Function<RevealedRow, Object>> fields = new LinkedHashMap<>();
        fields.put("lot", RevealedRow::lot);
        fields.put("account", RevealedRow::account);
        fields.put("amount", row -> row.amount().map(Money::toString).orElse("none"));
        fields.put("deposit", RevealedRow::deposit);
        fields.put("rank", RevealedRow::rank);
        fields.put("replaced slot", row -> row.replaces().map(Digest::toString).orElse("none"));
        fields.put(
                "quantity",
                row -> row.megawatts().map(RevealedRow.Megawatts::quantity).orElse(0));
        fields.put(
                "filled MW",
                row -> row.megawatts().map(RevealedRow.Megawatts::filled).orElse(0));
        fields.put("status", RevealedRow::status);
        return fields.entrySet().stream()
                .filter(field -> !field.getValue()
                        .apply(published)
                        .equals(field.getValue().apply(right)))
                .map(field -> printable(field.getKey() + " " + field.getValue().apply(published) + " in place of "
                        + field.getValue().apply(right)))
                .collect(Collectors.joining(", "));
    }
}
