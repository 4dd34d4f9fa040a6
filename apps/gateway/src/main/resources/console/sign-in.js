import { call, grantFor } from "./api.js";
import { form } from "./dialogs.js";
import { h, show } from "./dom.js";
import { beginSession, hasExpired } from "./session.js";
import { button, field } from "./widgets.js";

export function signInPage(onSignedIn) {
  const signingIn = (signIn) => async (values) => {
    beginSession(await signIn(values));
    onSignedIn();
  };
  const secret = (name) => h("input", { name, type: "password", autocomplete: "current-password", required: true });
  const clientId = h("input", { name: "client_id", autocomplete: "username", spellcheck: "false", required: true });
  const forms = {
    Tenant: form(
      [field("Client id", clientId), field("Client secret", secret("client_secret"))],
      "Sign in",
      signingIn(asTenant),
    ),
    Operator: form(field("Admin token", secret("token")), "Sign in", signingIn(asOperator)),
  };
  const body = h("div");
  const choose = (chosen) => {
    const tab = (name) =>
      Object.assign(
        button(name, () => choose(name)),
        { ariaCurrent: String(name === chosen) },
      );
    show(body, h("nav.tabs", Object.keys(forms).map(tab)), forms[chosen]);
  };
  choose("Tenant");
  return h(
    "main.sign-in",
    h("h1.brand", h("img", { src: "/console/icon.svg", alt: "" }), "Tallyhouse"),
    hasExpired() && h("p", "Your sign-in has ended: it expired, or its secret was revoked or replaced."),
    h("div.card", body),
  );
}

async function asTenant(credential) {
  const granted = await grantFor(credential.client_id, credential.client_secret);
  const config = await call("GET", "/v1/config", { token: granted.token });
  return { ...granted, tenant: config.overrides.prefix };
}

async function asOperator({ token }) {
  await call("GET", "/admin/v1/cluster", { token });
  return { token };
}
