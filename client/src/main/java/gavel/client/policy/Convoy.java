package gavel.client.policy;

import gavel.protocol.api.Answers;
import gavel.protocol.api.Exclusion;
import gavel.protocol.api.Outlook;
import gavel.protocol.lane.CertifiedHeader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One request that carries the entries of several deliveries, the oldest first. Each hears only of its own. */
final class Convoy implements Errands.Listener {
    private final List<Attempt> parts = new ArrayList<>(1);
    private int entries;

    void add(Attempt attempt) {
        parts.add(attempt);
        entries += attempt.asked.size();
    }

    int entries() {
        return entries;
    }

    void submit() {
        parts.sort(Comparator.comparingLong(part -> part.delivery.number));
        int keep = 0;
        for (Attempt part : parts) {
            keep += keep > 0 || part.asksToBeKept ? part.asked.size() : 0;
        }
        Attempt oldest = parts.getFirst();
        if (!oldest.route.isOpen()) {
            onFailure(false);
            return;
        }
        parts.getLast().reason.count();
        oldest.delivery.errands.submit(oldest.route.validator, Parcel.bytes(parcels()), oldest.withinNs, keep, this);
    }

    @Override
    public void onNotice() {
        parts.forEach(Attempt::onNotice);
    }

    @Override
    public void onOutlook(Outlook outlook) {
        parts.forEach(part -> part.onOutlook(outlook));
    }

    @Override
    public void onAnswers(Answers answers) {
        if (answers.answers().size() != entries || answers.certificates().size() > entries) {
            onFailure(true);
            return;
        }
        if (!answers.exclusion().stream().allMatch(proof -> exclude(proof, answers))) {
            onFailure(true);
            return;
        }
        int from = 0;
        for (Attempt part : parts) {
            int to = from + part.asked.size();
            part.onAnswers(parts.size() == 1 ? answers : slice(answers, from, to));
            from = to;
        }
    }

    @Override
    public void onFailure(boolean mayHaveArrived) {
        parts.forEach(part -> part.onFailure(mayHaveArrived));
    }

    @Override
    public void onLost() {
        parts.forEach(Attempt::onLost);
    }

    /** Returns false if the proof is forged. */
    private boolean exclude(Exclusion proof, Answers answers) {
        return parts.getFirst()
                .exclude(proof, answers.late().mapToObj(parcels()::get).toList());
    }

    private List<Parcel> parcels() {
        return parts.stream().flatMap(part -> part.asked.stream()).toList();
    }

    /** Some of the answers, with only the certificates that they name. */
    private static Answers slice(Answers all, int from, int to) {
        List<CertifiedHeader> certificates = new ArrayList<>();
        List<Answers.Answer> answers = new ArrayList<>();
        for (Answers.Answer answer : all.answers().subList(from, to)) {
            if (answer instanceof Answers.Acknowledged(int certificate, var path)) {
                answers.add(new Answers.Acknowledged(certificates.size(), path));
                certificates.add(all.certificates().get(certificate));
            } else {
                answers.add(answer);
            }
        }
        return new Answers(certificates, answers);
    }
}
