package gavel.protocol;

import java.util.Optional;

/**
 * Which machine runs a process. A machine is named by where it listens.
 *
 * @param endpoint empty for the machine in the cluster file, wherever each copy of that file says it is
 */
public record Address(Optional<Roster.Endpoint> endpoint) {
    public static final Address LISTED = new Address(Optional.empty());

    public static Address of(Roster.Endpoint endpoint) {
        return new Address(Optional.of(endpoint));
    }

    public Roster.Endpoint in(Roster roster, int validator, int shard) {
        return endpoint.orElseGet(() -> roster.member(validator).endpoints().get(shard));
    }

    @Override
    public String toString() {
        return endpoint.map(it -> it.urlHost() + ":" + it.peerPort() + ":" + it.apiPort())
                .orElse("the cluster file's address");
    }
}
