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
    private record Part(long turn, List<Parcel> parcels, Attempt listener) {}

    private final List<Part> parts = new ArrayList<>(1);
    private int entries;

    void add(long turn, List<Parcel> parcels, Attempt listener) {
        parts.add(new Part(turn, parcels, listener));
        entries += parcels.size();
    }

    int entries() {
        return entries;
    }

    void submit(Errands errands, int validator, long withinNs) {
        parts.sort(Comparator.comparingLong(Part::turn));
        List<Parcel> parcels = new ArrayList<>(entries);
        int keep = 0;
        for (Part part : parts) {
            parcels.addAll(part.parcels());
            keep += keep > 0 || part.listener().asksToBeKept ? part.parcels().size() : 0;
        }
        errands.submit(validator, Parcel.bytes(parcels), withinNs, keep, this);
    }

    @Override
    public void onNotice() {
        parts.forEach(part -> part.listener().onNotice());
    }

    @Override
    public void onOutlook(Outlook outlook) {
        parts.forEach(part -> part.listener().onOutlook(outlook));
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
        for (Part part : parts) {
            int to = from + part.parcels().size();
            part.listener().onAnswers(parts.size() == 1 ? answers : slice(answers, from, to));
            from = to;
        }
    }

    @Override
    public void onFailure(boolean mayHaveArrived) {
        parts.forEach(part -> part.listener().onFailure(mayHaveArrived));
    }

    @Override
    public void onLost() {
        parts.forEach(part -> part.listener().onLost());
    }

    /** Returns false if the proof is forged. */
    private boolean exclude(Exclusion proof, Answers answers) {
        List<Parcel> all =
                parts.stream().flatMap(part -> part.parcels().stream()).toList();
        return parts.getFirst()
                .listener()
                .exclude(proof, answers.late().mapToObj(all::get).toList());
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
