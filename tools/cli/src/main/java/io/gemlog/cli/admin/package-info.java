/** The commands of an operator: {@code admin} and {@code token}. */
package io.gemlog.cli.admin;
