package gavel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** From the roster's one key to an offline root, roles and two signatures, in the order of the manual. */
class ExchangeKeysCommandsTest extends Market {
    private final Map<String, String> publicKeys = new HashMap<>();

    @Test
    void theRootGoesOfflineAndTheDayIsRunByKeysWithRoles() throws IOException {
        enrol("hydro");
        for (String key : List.of("a", "b", "c", "market", "anna", "boris", "billing", "stranger")) {
            publicKeys.put(key, ok("exchange create-key %s", key(key)).strip());
        }
        Map.of("market", "market", "anna", "money,accounts", "boris", "money,accounts")
                .forEach((key, roles) -> ok("exchange grant-key %s %s --role %s", key, publicKeys.get(key), roles));
        ok("exchange two-signatures on");
        replaceRoot();

        Path grant = folder.resolve("grant.order");
        ok("exchange grant-key billing %s --role read --draft %s", publicKeys.get("billing"), grant);
        Path copy = Files.copy(grant, folder.resolve("copy.order"));
        assertThat(failed("exchange send %s", sign(grant, "a"))).contains("too few of the root's keys");
        ok("exchange send %s %s", grant, sign(copy, "c"));
        assertThat(ok("exchange keys")).contains("billing", "replaced", "2 of its 3 keys", "two signatures");

        ok(
                "exchange list %s --name hydro --close +15s --disclosure confidential --key %s",
                file("lots", LOTS), key("market"));
        ok("bid place north 200");
        assertThat(ok("exchange accounts --csv --key %s", key("anna"))).contains("hydro,9500.00,500.00,");
        assertThat(ok("exchange accounts --json --key %s", key("billing")))
                .contains("10000.00")
                .doesNotContain("500.00");
        assertThat(failed("exchange cancel hydro --reason Theft --key %s", key("billing")))
                .contains("lacks the role");
        assertThat(failed("exchange cancel hydro --reason Theft --key %s", key("stranger")))
                .contains("not signed by a key");
        ok("auction results --wait");
        payOutWithTwoSignatures();

        assertThat(ok("exchange rows --csv --key %s", key("billing"))).contains("hydro,200.00");
        ok("audit pass --key %s --out %s", key("billing"), folder.resolve("pass"));
        ok("audit export hydro --key %s --out %s", key("billing"), folder.resolve("export"));
        assertThat(ok("audit %s", folder.resolve("export")))
                .contains(
                        "by market (" + publicKeys.get("market").substring(0, 8) + "): 1 ListAuction",
                        "1 SetRoot",
                        "PASSED");

        assertThat(ok("exchange revoke-key billing --key %s", key("billing"))).contains("is revoked");
        assertThat(ok("exchange revoke-key billing --key %s", key("billing"))).contains("already");
        assertThat(run("audit export hydro --key %s --out %s", key("billing"), folder.resolve("late"))
                        .err())
                .contains("revoked");
        assertThat(refused("audit pass --key %s --out %s", key("billing"), folder.resolve("second")))
                .contains("not a working key");
        assertThat(run("exchange rows --csv --key %s", key("billing")).exit()).isNotZero();
    }

    private void replaceRoot() throws IOException {
        Path order = folder.resolve("root.order");
        ok(
                "exchange set-root %s %s %s --threshold 2 --draft %s",
                publicKeys.get("a"), publicKeys.get("b"), publicKeys.get("c"), order);
        assertThat(refused("exchange send %s", order)).contains("nobody has signed");
        ok("exchange sign %s", order);
        assertThat(failed("exchange send %s", sign(order, "a", "b"))).contains("each key that is new");
        ok("exchange send %s", sign(order, "c"));
        ok("exchange send %s", order);
        assertThat(failed("exchange credit %s --reference late", file("credit", "account,amount\nhydro,1\n")))
                .contains("replaced");
        assertThat(failed("exchange accounts")).contains("replaced");
    }

    private void payOutWithTwoSignatures() throws IOException {
        Path payouts = file("payouts", "account,amount\nhydro,800\n");
        Path order = folder.resolve("payouts.order");
        assertThat(failed("exchange pay-out %s --reference out --key %s", payouts, key("anna")))
                .contains("--draft");
        ok("exchange pay-out %s --reference out --draft %s", payouts, order);
        assertThat(ok("exchange show %s", sign(order, "anna", "anna")))
                .contains("hydro 800.00")
                .containsOnlyOnce("Signed by");
        assertThat(refused("exchange pay-out %s --reference out --draft %s", payouts, order))
                .contains("exists");
        assertThat(failed("exchange send %s", order)).contains("two keys").doesNotContain("anew");

        Path tooMuch = folder.resolve("too-much.order");
        ok("exchange pay-out %s --reference all --draft %s", file("all", "account,amount\nhydro,99999\n"), tooMuch);
        assertThat(failed("exchange send %s", sign(tooMuch, "anna", "boris")))
                .contains("more than the account has free", "draft it anew");

        Path edited = Files.writeString(
                folder.resolve("edited.order"), Files.readString(order).replace("800.00", "900.00"));
        assertThat(refused("exchange sign %s --key %s", edited, key("boris"))).contains("has been changed");
        ok("exchange send %s", sign(order, "boris"));
        assertThat(refused("exchange send %s", order)).contains("ordered before", "--key");
        assertThat(ok("exchange send %s --key %s", order, key("billing")))
                .contains("ordered before", "Paid so far: 800.00");
        assertThat(ok("exchange accounts --csv --key %s", key("billing")))
                .contains("account,funds,charged", "hydro,9000.00,200.00,0.00,800.00");

        Path lapsed = folder.resolve("lapsed.order");
        ok("exchange pay-out %s --reference again --draft %s", payouts, lapsed);
        sign(lapsed, "anna", "boris");
        ok("exchange revoke-key boris --key %s", key("boris"));
        assertThat(failed("exchange send %s", lapsed)).contains("a revoked one no longer counts");
    }

    private Path sign(Path order, String... keys) {
        List.of(keys).forEach(key -> ok("exchange sign %s --key %s", order, key(key)));
        return order;
    }

    private String failed(String line, Object... values) {
        Ran ran = run(line, values);
        assertThat(ran.exit()).as(ran.toString()).isEqualTo(Exit.FAILED.code());
        return ran.err();
    }

    private static Path key(String name) {
        return folder.resolve(name + ".key");
    }
}
