package io.tallyhouse.model.access;

/**
 * Names the secret that a token or storage credentials descend from. They end when it does.
 *
 * @param serial rises with each secret that the tenant is given
 */
public record SecretId(int homeShard, int tenant, long serial) {}
