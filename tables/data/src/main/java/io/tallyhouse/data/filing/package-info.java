/** Which partition a row belongs to. */
package io.tallyhouse.data.filing;
